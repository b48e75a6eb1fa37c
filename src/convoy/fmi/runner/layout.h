/* What a runner has beside its models. No image holds any of it. script.py has the same numbers. */
#ifndef CONVOY_LAYOUT_H
#define CONVOY_LAYOUT_H

enum { CONTROL_FD = 900, SCRIPT_FD, FOLDER_FD, PROGRAM_FD };
#define FOLDER "/proc/self/fd/902"

#define SCRIPT_AT (1L << 36)
#define COMMAND_AT (2L << 36)
#define REPLY_AT (3L << 36)
#define STACK_AT (4L << 36)
#define ROW_AT (5L << 36)

/* In loader.c's last page: the function that gets each trap before the guard does, or NULL. */
typedef _Bool TrapHook(void *context);
#define TRAP_HOOK (*(TrapHook **)0x3ff200)

extern char *models_stack; /* stack.c */

#endif
