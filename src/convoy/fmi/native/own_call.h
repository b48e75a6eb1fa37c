/* A system call of up to five arguments, with a mark in the sixth by which seccomp's filters know that it is no model's. */
#ifndef CONVOY_OWN_CALL_H
#define CONVOY_OWN_CALL_H

#include <sys/syscall.h>
#include <unistd.h>

#include "shared_numbers.h"

#define OWN_CALL(...) OWN_CALL_(__VA_ARGS__, 0, 0, 0, 0, 0, 0)
#define OWN_CALL_(number, a, b, c, d, e, ...) \
    syscall(number, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)OWN_CALL_MARK)

#endif
