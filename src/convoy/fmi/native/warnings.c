/* Notes the steps in which a unit answers Warning, and the first few things that it says. Nothing here allocates. */
#include <stdio.h>
#include <string.h>

#include "call.h"

/* Most warnings name the time or a value, and would otherwise each count as new. */
static bool differ_only_in_numbers(const char *a, const char *b) {
    for (;; a++, b++) {
        a += strspn(a, "0123456789.+-e "), b += strspn(b, "0123456789.+-e ");
        if (!*a || *a != *b) return *a == *b;
    }
}

void warnings_note(Loop *loop, Unit *unit, const char *call, const char *message) {
    Warnings *own = &unit->warnings;
    int64_t step = loop->phase == STEPPING ? loop->progress->step : 0;
    if (!loop->first_warned_step) loop->first_warned_step = step;
    uint64_t bit = step - loop->first_warned_step;
    if (bit < MOST_WARNED_STEPS) own->steps[bit / 8] |= 1 << bit % 8, own->has_steps = true;
    if (own->text_count == MOST_WARNING_TEXTS) return;
    char *text = own->texts[own->text_count].text;
    snprintf(text, sizeof own->texts->text, "%s returned Warning%s%.400s", call, *message ? ": " : "", message);
    for (int i = 0; i < own->text_count; i++)
        if (differ_only_in_numbers(text, own->texts[i].text)) return;
    own->texts[own->text_count++].step = step;
}

void warnings_begin_block(Loop *loop) {
    loop->first_warned_step = 0;
    for (size_t i = 0; i < loop->unit_count; i++) {
        Warnings *own = &loop->units[i]->warnings;
        if (own->has_steps) memset(own->steps, 0, sizeof own->steps), own->has_steps = false;
    }
}

bool give_warned_steps(Call *call) {
    Loop *loop = call->loop;
    for (size_t i = 0; i < loop->unit_count; i++) {
        Warnings *own = &loop->units[i]->warnings;
        size_t size = (loop->step - loop->first_warned_step + 8) / 8;
        if (own->has_steps && !give(call, "iny", (int)i, loop->first_warned_step, own->steps, size)) return false;
    }
    return true;
}

bool warning_texts(Call *call) {
    for (size_t i = 0; i < call->loop->unit_count; i++) {
        Warnings *own = &call->loop->units[i]->warnings;
        for (; own->given_count < own->text_count; own->given_count++)
            if (!give(call, "ins", (int)i, own->texts[own->given_count].step, own->texts[own->given_count].text))
                return false;
    }
    return true;
}
