/* Reads the values of a command, and writes those of its reply. */
#include "call.h"

#include <errno.h>
#include <stdarg.h>
#include <string.h>

#include "shared_numbers.h"

static size_t padded(size_t size) { return (size + 8) & ~(size_t)7; }

static bool take_one(Call *call, char letter, va_list *places) {
    int64_t kind, number = 0;
    size_t left = call->end - call->next;
    if (left < sizeof kind) return false;
    memcpy(&kind, call->next, sizeof kind);
    const char *content = call->next + sizeof kind;
    size_t size = kind >= 0 ? padded(kind) : sizeof number;
    if (size > left - sizeof kind) return false;
    call->next = content + size;
    memcpy(&number, content, sizeof number);
    switch (letter) {
    case 'n': return *va_arg(*places, int64_t *) = number, kind == INTEGER;
    case 'i': return (*va_arg(*places, int *) = (int)number) == number && kind == INTEGER;
    case 'd':
        if (kind == INTEGER) *va_arg(*places, double *) = (double)number;
        else memcpy(va_arg(*places, double *), content, sizeof(double));
        return kind == INTEGER || kind == REAL;
    }
    *va_arg(*places, const char **) = kind >= 0 ? content : NULL;
    if (letter == 'y') return (*va_arg(*places, int64_t *) = kind) >= 0;
    return kind >= 0 ? strnlen(content, size) == (size_t)kind : letter == 'z' && kind == NOTHING;
}

bool take(Call *call, const char *format, ...) {
    va_list places;
    va_start(places, format);
    while (*format && take_one(call, *format, &places)) format++;
    va_end(places);
    return !*format || invalid(call, "a value is missing, out of range, of the wrong kind, or a text with a NUL");
}

static char *append(Call *call, int64_t kind, size_t size) {
    size_t at = call->reply_bytes, end = at + sizeof kind + size;
    if (end < size || (end > call->room_bytes && !call->make_room(call, end)))
        return errno = ENOMEM, system_failed(call), NULL;
    call->reply_bytes = end;
    return (char *)memcpy(call->reply + at, &kind, sizeof kind) + sizeof kind;
}

char *give_room(Call *call, size_t size) { return append(call, size, padded(size)); }

void give_less(Call *call, char *room, size_t size) {
    memcpy(room - sizeof size, &size, sizeof size);
    call->reply_bytes = room - call->reply + padded(size);
}

static bool give_one(Call *call, char letter, va_list *values) {
    union { int64_t integer; double real; } number;
    if (letter == 's' || letter == 'y') {
        const char *bytes = va_arg(*values, const char *);
        size_t size = letter == 's' ? strlen(bytes) : va_arg(*values, size_t);
        char *room = give_room(call, size);
        return room && memcpy(room, bytes, size);
    }
    if (letter == 'd') number.real = va_arg(*values, double);
    else number.integer = letter == 'i' ? va_arg(*values, int) : va_arg(*values, int64_t);
    char *room = append(call, letter == 'd' ? REAL : INTEGER, sizeof number);
    return room && memcpy(room, &number, sizeof number);
}

bool give(Call *call, const char *format, ...) {
    va_list values;
    va_start(values, format);
    while (*format && give_one(call, *format, &values)) format++;
    va_end(values);
    return !*format;
}

bool refuse(Call *call, Verdict verdict, const char *message) {
    int number = errno;
    if (call->is_refused) return false;
    call->is_refused = true, call->reply_bytes = 0;
    if (verdict == SYSTEM_FAILED) give(call, "iis", verdict, number, message);
    else give(call, "is", verdict, message);
    return false;
}

bool invalid(Call *call, const char *message) { return refuse(call, INVALID, message); }

bool system_failed(Call *call) { return refuse(call, SYSTEM_FAILED, strerror(errno)); }
