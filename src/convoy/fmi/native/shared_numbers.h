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
    /* Where a mailbox lies in its progress file, and its size; see mailbox.h. */                                        \
    X(MAILBOX_OFFSET, 4096) X(MAILBOX_BYTES, 32 << 10)                                                                   \
    /* On disk, a runner's file has this time plus its unit's clock since row 0. True times are later; see runner/clock.c. */ \
    X(FIRST_STAMP_S, 1) X(LAST_STAMP_S, 946684799)                                                                       \
    /* An instance that meets one of TROUBLE_ERRORS ends by a signal, which counts from this one in their order. */      \
    X(FIRST_TROUBLE_SIGNAL, 48)

#define ANSWER_ADDRESS 0x3ff000 /* a macro, as loader.c's assembly names it too */
#define TROUBLE_ERRORS ENOSPC, EDQUOT, EIO, EROFS, ESTALE, EUCLEAN, EFBIG, EMFILE, ENFILE, ENOMEM
#define LOG_FLAGS (O_WRONLY | O_APPEND | O_NOATIME) /* of the file to which models print. The last only marks it */

/* What a runner keeps beside its models. No image holds what lies from the first of these to the last. */
#define SCRIPT_AT (1L << 36)
#define COMMAND_AT (2L << 36)
#define REPLY_AT (3L << 36)
#define STACK_AT ((4L << 36) + (1 << 20))
#define PROGRESS_AT (STACK_AT + (8 << 20) + (64 << 10)) /* each step uses these three, which so need only one page table */
#define ROW_AT (PROGRESS_AT + (256 << 10))
#define OWN_END (6L << 36)

/* The kernel fills the highest gap below a base that it draws by lot, and that is always over 4 TiB. All from MAPPINGS_TOP up is
 * kept full, so mappings have the same addresses on every host. Only a runner's own libraries and its loop's heap lie below STARTING_END; see
 * plots.c. Both are far from the edges of page tables, which cost memory and cache misses. */
#define MAPPINGS_TOP ((3L << 39) + (257 << 20))
#define STARTING_END (MAPPINGS_TOP + (512 << 20))

#define AS_ENUMERATOR(name, value) name = value,
enum { SHARED_NUMBERS(AS_ENUMERATOR) };

#endif
