/* What starter.c, which is Windows code, hands to serve.c, which is Linux code. */
#ifndef CONVOY_STARTER_H
#define CONVOY_STARTER_H

#include <stddef.h>

#define WINDOWS_CALL __attribute__((ms_abi))
#define ENTRY_VARIABLE "CONVOY_WINE_ENTRY" /* has the address of an Entry, in hexadecimal */

/* Each does for a Windows library what its namesake does on Linux. */
typedef struct {
    void *(WINDOWS_CALL *dlopen)(const char *path);
    void *(WINDOWS_CALL *dlsym)(void *library, const char *name);
    int (WINDOWS_CALL *dlclose)(void *library);
    const char *(WINDOWS_CALL *dlerror)(void);
    void *(WINDOWS_CALL *calloc)(size_t, size_t);
    void (WINDOWS_CALL *free)(void *);
    int (WINDOWS_CALL *vsnprintf)(char *, size_t, const char *, __builtin_ms_va_list);
} Windows;

typedef WINDOWS_CALL void Entry(const Windows *); /* it never returns */

#endif
