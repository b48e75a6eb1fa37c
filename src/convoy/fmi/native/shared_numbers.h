/* The numbers that both C and Python need. module.c gives each to Python, as `_native.NAME`. */
#ifndef CONVOY_SHARED_NUMBERS_H
#define CONVOY_SHARED_NUMBERS_H

#include <errno.h>
#include <fcntl.h>

#define SHARED_NUMBERS(X)                                                                                                \
    /* The kinds of value in a command, besides bytes; see call.h. */                                                    \
    X(INTEGER, -1) X(REAL, -2) X(NOTHING, -3)                                                                            \
    /* In a system call's sixth argument. The first says that it is no model's, and the second that it came through libc. \
     * They are whole pages, so that they can be the unused offset of an anonymous mapping. */                           \
    X(OWN_CALL_MARK, 0x5c0a0000) X(THROUGH_LIBC, 0x5c0b0000)                                                             \
    /* The exit status of a process that cannot tell whose name a library means; see package/symbols.py. */              \
    X(UNBOUND_STATUS, 86)                                                                                                \
    /* A runner's own descriptors, and where the guard answers a fault; see runner/layout.h and runner/faults.py. */     \
    X(CONTROL_FD, 900) X(SCRIPT_FD, 901) X(FOLDER_FD, 902) X(PROGRAM_FD, 903) X(ANSWER_AT, ANSWER_ADDRESS)               \
    /* The marks of a runner's environment variables; see runner/variables.py. */                                        \
    X(VARIABLE_READ, 1) X(VARIABLE_UNREAD, 2) X(VARIABLE_LEFT_OUT, 3)                                                    \
    /* An instance that meets one of TROUBLE_ERRORS ends by a signal, which counts from this one in their order. */      \
    X(FIRST_TROUBLE_SIGNAL, 48)

#define ANSWER_ADDRESS 0x3ff000 /* a macro, as loader.c's assembly names it too */
#define TROUBLE_ERRORS ENOSPC, EDQUOT, EIO, EROFS, ESTALE, EUCLEAN, EFBIG, EMFILE, ENFILE, ENOMEM
#define LOG_FLAGS (O_WRONLY | O_APPEND | O_NOATIME) /* of the file to which models print. The last only marks it */

/* What a runner keeps beside its models. No image holds what lies from the first of these to the last. */
#define SCRIPT_AT (1L << 36)
#define COMMAND_AT (2L << 36)
#define REPLY_AT (3L << 36)
#define STACK_AT (4L << 36)
#define ROW_AT (5L << 36)
#define PROGRESS_AT (6L << 36)
#define OWN_END (7L << 36)

#define AS_ENUMERATOR(name, value) name = value,
enum { SHARED_NUMBERS(AS_ENUMERATOR) };

#endif
