/* How a model's functions are called, and what it is handed. With WINE that is as on Windows: see ../wine. */
#ifndef CONVOY_ABI_H
#define CONVOY_ABI_H

#ifdef WINE
#include "../wine/starter.h"
extern Windows windows;
#define FMI WINDOWS_CALL
#define MODELS(function) windows.function
#define MODELS_VA(what) __builtin_ms_va_##what
#else
#define FMI
#define MODELS(function) function
#define MODELS_VA(what) __builtin_va_##what
#endif

#endif
