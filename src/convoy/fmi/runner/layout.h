/* What a runner has beside its models. No image holds any of it. native/shared_numbers.h has its addresses. */
#ifndef CONVOY_LAYOUT_H
#define CONVOY_LAYOUT_H

#include "../native/shared_numbers.h"

#define FOLDER "/proc/self/fd/902" /* by FOLDER_FD */

/* In loader.c's last page: the function that gets each trap before the guard does, or NULL. */
typedef _Bool TrapHook(void *context);
#define TRAP_HOOK (*(TrapHook **)(ANSWER_AT + 0x200))

extern char *models_stack; /* stack.c */

#endif
