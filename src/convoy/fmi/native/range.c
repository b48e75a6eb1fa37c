/* Holds a parameter that a connection feeds to the values that its model declares. */
#include "loop.h"

static const Cell SIGN = (Cell)1 << 63;

/* A whole number that sorts as the value does, with NaNs beyond the infinities.
 * Comparing floats as floats would depend on the unit's modes, and change its flags. */
static Cell rank(Type type, Cell cell) {
    if (type > FLOAT32) return type < UINT8 ? cell ^ SIGN : cell;
    if (type == FLOAT32) cell <<= 32;
    return cell > SIGN ? ~cell : cell | SIGN;
}

static bool allows(const Range *range, Cell cell) {
    Cell place = rank(range->type, cell);
    for (const Cell *ends = range->ends; ends < range->ends + 2 * range->span_count; ends += 2)
        if (rank(range->type, ends[0]) <= place && place <= rank(range->type, ends[1])) return true;
    return false;
}

bool range_check(Loop *loop, Unit *unit) {
    for (const Range *range = unit->ranges; range; range = range->next) {
        const Feed *feed = loop->feeds + range->feed;
        for (size_t i = 0; i < feed->cells && !feed->held; i++)
            if (!allows(range, loop->staged[feed->to_cell + i]))
                return unit_fail(loop, unit, "range", "a connection gave %s a value out of its range", range->name);
    }
    return true;
}
