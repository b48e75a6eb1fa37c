/* The floating-point control bits: rounding, flush to zero, x87 precision and exception masks.
 *
 * fegetenv and fesetenv would do, but cost more than a cheap model's whole step.
 */
#ifndef CONVOY_MODES_H
#define CONVOY_MODES_H

#include <stdint.h>

#if defined(__x86_64__)

#define DEFAULT_FLOAT_MODES (0x037full << 32 | 0x1f80)

static inline uint64_t float_modes(void) {
    uint32_t sse;
    uint16_t x87;
    __asm__ volatile("stmxcsr %0; fnstcw %1" : "=m"(sse), "=m"(x87) : : "memory");
    return (uint64_t)x87 << 32 | (sse & 0xffc0);
}

static inline void set_float_modes(uint64_t modes) {
    uint32_t sse = modes & 0xffc0;
    uint16_t x87 = (uint16_t)(modes >> 32);
    __asm__ volatile("ldmxcsr %0; fnclex; fldcw %1" : : "m"(sse), "m"(x87) : "memory");
}

#elif defined(__aarch64__)

#define DEFAULT_FLOAT_MODES 0

static inline uint64_t float_modes(void) {
    uint64_t modes;
    __asm__ volatile("mrs %0, fpcr" : "=r"(modes) : : "memory");
    return modes;
}

static inline void set_float_modes(uint64_t modes) {
    __asm__ volatile("msr fpcr, %0" : : "r"(modes) : "memory");
}

#else
#error "Convoy's hosts need x86-64 or AArch64"
#endif

#endif
