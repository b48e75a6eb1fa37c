/* The floating-point modes (rounding, flush to zero, x87 precision and exception masks), and the flags that
 * tell which exceptions have occurred. Snapshots hold this number.
 *
 * fegetenv and fesetenv would do, but cost more than a cheap model's whole step.
 */
#ifndef CONVOY_MODES_H
#define CONVOY_MODES_H

#include <stdint.h>

#if defined(__x86_64__)

#ifdef WINE /* a Windows process begins with the x87 rounding to 53 bits */
#define DEFAULT_FLOAT_MODES (0x027full << 32 | 0x1f80)
#else
#define DEFAULT_FLOAT_MODES (0x037full << 32 | 0x1f80)
#endif

enum { X87_FLAGS = 0x3f };
#define FLOAT_FLAGS (0x3full << 48 | 0x3f)

static inline uint64_t float_modes(void) {
    volatile uint32_t sse;
    volatile uint16_t control, status;
    __asm__ volatile("stmxcsr %0; fnstcw %1; fnstsw %2" : "=m"(sse), "=m"(control), "=m"(status) : : "memory");
    uint64_t modes = (uint64_t)(status & X87_FLAGS) << 48 | (uint64_t)control << 32 | (sse & 0xffff);
    sse = status = 0; /* a model may read this stack, and the flags between two units differ after a restore */
    return modes;
}

static inline void set_float_modes(uint64_t modes) {
    uint32_t sse = modes & 0xffff;
    __asm__ volatile("ldmxcsr %0" : : "m"(sse) : "memory");
    if (modes >> 32 == float_modes() >> 32) return;
    uint16_t x87[14]; /* its flags can be set only with its whole environment, which is slow */
    __asm__ volatile("fnclex; fnstenv %0" : "=m"(x87) : : "memory");
    x87[0] = (uint16_t)(modes >> 32), x87[2] |= modes >> 48 & X87_FLAGS;
    __asm__ volatile("fldenv %0" : : "m"(x87) : "memory");
}

#elif defined(__aarch64__)

#define DEFAULT_FLOAT_MODES 0
#define FLOAT_FLAGS (0xffffffffull << 32)

static inline uint64_t float_modes(void) {
    uint64_t control, status;
    __asm__ volatile("mrs %0, fpcr; mrs %1, fpsr" : "=r"(control), "=r"(status) : : "memory");
    return status << 32 | control;
}

static inline void set_float_modes(uint64_t modes) {
    __asm__ volatile("msr fpcr, %0; msr fpsr, %1" : : "r"(modes & 0xffffffff), "r"(modes >> 32) : "memory");
}

#else
#error "Convoy's hosts need x86-64 or AArch64"
#endif

#endif
