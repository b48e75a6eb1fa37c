/* Writes and reads a stream of bits, from each byte's lowest. */
#pragma once
#include "rows.h"

/* Counting and shifting bits takes half the time with the instructions of 2013. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define FOR_EACH_PROCESSOR __attribute__((flatten, target_clones("arch=x86-64-v3", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

enum { MOST_BITS = 56 };                             /* in one call */
enum { SIZE_BITS = 7, NUMBER_BITS = SIZE_BITS + 64 }; /* a number is its width, and then so many bits */

static inline int width_of(Cell value) { return 64 - __builtin_clzll(value | 1) - !value; }
static inline Cell lowest(Cell value, int count) { return value & (((Cell)1 << count) - 1); }

/* It needs a Cell of room beyond what it writes. */
typedef struct { char *next; Cell held; int held_count; } Writer;

static inline void put_bits(Writer *to, Cell bits, int count) {
    to->held |= bits << to->held_count, count += to->held_count;
    memcpy(to->next, &to->held, sizeof to->held);
    to->next += count >> 3, to->held >>= count & ~7, to->held_count = count & 7;
}

static inline void put_number(Writer *to, Cell number) {
    int width = width_of(number), half = width / 2;
    put_bits(to, lowest(number, half) << SIZE_BITS | width, SIZE_BITS + half), put_bits(to, number >> half, width - half);
}

static inline char *end_of_bits(const Writer *to) { return to->next + (to->held_count > 0); }

/* `at` counts bits. Past the end it reads zeros. */
typedef struct { const char *bytes; size_t size, at; } Reader;

/* The next MOST_BITS, at least. */
static inline Cell peek_bits(const Reader *from) {
    Cell bits = 0;
    if (from->at / 8 + sizeof bits <= from->size) memcpy(&bits, from->bytes + from->at / 8, sizeof bits);
    else for (size_t byte = from->size; byte > from->at / 8;) bits = bits << 8 | (unsigned char)from->bytes[--byte];
    return bits >> from->at % 8;
}

static inline Cell take_bits(Reader *from, int count) {
    Cell bits = lowest(peek_bits(from), count);
    return from->at += count, bits;
}

static inline Cell take_number(Reader *from) {
    int said = take_bits(from, SIZE_BITS), width = Py_MIN(said, 64), half = width / 2;
    Cell low = take_bits(from, half);
    return low | take_bits(from, width - half) << half;
}
