/* The Windows program that Wine runs. package/windows.py builds it beside each model's library. */
#include <stdio.h>
#include <stdlib.h>
#include <windows.h>

#include "starter.h"

static void *load(const char *path) {
    static wchar_t wide[4096];
    return MultiByteToWideChar(CP_UTF8, 0, path, -1, wide, ARRAYSIZE(wide)) ? LoadLibraryW(wide) : NULL;
}

static void *find(void *library, const char *name) { return GetProcAddress(library, name); }

static int unload(void *library) { return fflush(NULL), !FreeLibrary(library); }

static const char *last_error(void) {
    static char text[512] = "Wine could not load its library";
    DWORD flags = FORMAT_MESSAGE_FROM_SYSTEM | FORMAT_MESSAGE_IGNORE_INSERTS | FORMAT_MESSAGE_MAX_WIDTH_MASK;
    FormatMessageA(flags, NULL, GetLastError(), 0, text, sizeof text, NULL);
    return text;
}

int main(void) {
    const char *entry = getenv(ENTRY_VARIABLE);
    if (!entry) return fputs("Convoy's block loop was not loaded into Wine\n", stderr), 1;
    SetErrorMode(SEM_FAILCRITICALERRORS);
    ((Entry *)strtoull(entry, NULL, 16))(&(Windows){load, find, unload, last_error, calloc, free, vsnprintf});
}
