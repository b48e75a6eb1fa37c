/* Moves values between the cells of a row and FMI's get and set calls. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "abi.h"
#include "loop.h"

typedef FMI Status Access2(void *, const uint32_t *, size_t, void *values);
typedef FMI Status Access3(void *, const uint32_t *, size_t, void *values, size_t);
typedef FMI Status AccessBinary(void *, const uint32_t *, size_t, size_t *sizes, void *values, size_t);

static const char *const NAMES2[TYPE_COUNT] = {
    [FLOAT64] = "Real", [INT32] = "Integer", [BOOLEAN] = "Boolean", [STRING] = "String"};
static const char *const NAMES3[TYPE_COUNT] = {"Float64", "Float32", "Int8",   "Int16",   "Int32",  "Int64", "UInt8",
                                               "UInt16",  "UInt32",  "UInt64", "Boolean", "String", "Binary"};

Batch *batch_new(Type type, size_t reference_count, size_t value_count, size_t value_cells) {
    Batch *batch = loop_calloc(1, sizeof *batch);
    if (!batch) return NULL;
    *batch = (Batch){
        .type = type,
        .reference_count = reference_count,
        .value_count = value_count,
        .value_cells = value_cells,
        .references = loop_calloc(reference_count + 1, sizeof(uint32_t)),
        .cells = loop_calloc(value_count + 1, sizeof(uint32_t)),
        .runs = loop_calloc(value_count + 1, sizeof(uint32_t)),
        .values = loop_calloc(value_count + 1, sizeof(Cell)),
        .sizes = loop_calloc(type == BINARY ? value_count + 1 : 1, sizeof(size_t)),
        .texts = loop_calloc(type == STRING ? value_count * value_cells + 1 : 1, sizeof(Cell)),
    };
    if (batch->references && batch->cells && batch->runs && batch->values && batch->sizes && batch->texts) return batch;
    batch_free(batch);
    return NULL;
}

void batch_free(Batch *batch) {
    for (Batch *next; batch; batch = next) {
        next = batch->next;
        own_free(batch->references);
        own_free(batch->cells);
        own_free(batch->runs);
        own_free(batch->values);
        own_free(batch->sizes);
        own_free(batch->texts);
        own_free(batch);
    }
}

bool batch_bind(Loop *loop, Unit *unit, Batch *batch, const char *verb) {
    const char *type = (unit->version == 2 ? NAMES2 : NAMES3)[batch->type];
    if (!type) return unit_fail(loop, unit, "load", "FMI 2.0 has no type %s", NAMES3[batch->type]);
    snprintf(batch->function_name, sizeof batch->function_name, "%s%s", verb, type);
    return (batch->function = unit_function(loop, unit, batch->function_name));
}

static bool call(Loop *loop, Unit *unit, Batch *b) {
    Status status;
    if (unit->version == 2)
        status = ((Access2 *)b->function)(unit->instance, b->references, b->reference_count, b->values);
    else if (b->type == BINARY)
        status = ((AccessBinary *)b->function)(unit->instance, b->references, b->reference_count, b->sizes,
                                               b->values, b->value_count);
    else
        status =
            ((Access3 *)b->function)(unit->instance, b->references, b->reference_count, b->values, b->value_count);
    return status == OK || unit_check(loop, unit, status, b->function_name);
}

static size_t room_bytes(const Batch *batch) { return (batch->value_cells - 1) * sizeof(Cell); }

static bool too_long(Loop *loop, Unit *unit, const Batch *batch, size_t size) {
    return unit_fail(loop, unit, "too_long", "a %s of %zu bytes is over the limit of %zu", NAMES3[batch->type], size,
                     room_bytes(batch));
}

static bool texts_from_cells(Loop *loop, Unit *unit, Batch *batch, const Cell *row) {
    const char **values = batch->values;
    for (size_t i = 0; i < batch->value_count; i++) {
        const Cell *cell = row + batch->cells[i];
        if (*cell > room_bytes(batch)) return too_long(loop, unit, batch, *cell);
        if (batch->type == BINARY) {
            batch->sizes[i] = *cell;
            values[i] = (const char *)(cell + 1);
        } else {
            char *text = batch->texts + i * batch->value_cells * sizeof(Cell);
            values[i] = memcpy(text, cell + 1, *cell);
            text[*cell] = 0;
            if (batch->guarded && (strpbrk(text, "/\\") || !strcmp(text, "..")))
                return unit_fail(loop, unit, "path", "a String input names a path, which its owner does not allow");
        }
    }
    return true;
}

static bool texts_to_cells(Loop *loop, Unit *unit, Batch *batch, Cell *row) {
    const char **values = batch->values;
    for (size_t i = 0; i < batch->value_count; i++) {
        Cell *cell = row + batch->cells[i];
        size_t size = !values[i] ? 0 : batch->type == BINARY ? batch->sizes[i] : strlen(values[i]);
        size_t room = room_bytes(batch);
        if (size > room && batch->kept) return too_long(loop, unit, batch, size);
        *cell = size;
        memset(cell + 1, 0, room);
        if (size) memcpy(cell + 1, values[i], size < room ? size : room);
    }
    return true;
}

bool batch_differs(const Batch *batch, const Cell *row, const Cell *other_row) {
    for (const uint32_t *cell = batch->cells; cell < batch->cells + batch->value_count; cell++)
        if (memcmp(row + *cell, other_row + *cell, batch->value_cells * sizeof(Cell))) return true;
    return false;
}

#define EACH for (size_t i = 0; i < count; i++)
#define VALUE(T) ((T *)batch->values)[i]
#define CELL row[batch->cells[i]]

/* Floats move as their bits, so no floating-point mode can touch them. */
bool batch_set(Loop *loop, Unit *unit, Batch *batch, const Cell *row) {
    size_t count = batch->value_count;
    switch (batch->type) {
    case FLOAT64: case INT64: case UINT64: EACH VALUE(uint64_t) = CELL; break;
    case FLOAT32: case INT32: case UINT32: EACH VALUE(uint32_t) = (uint32_t)CELL; break;
    case INT16: case UINT16: EACH VALUE(uint16_t) = (uint16_t)CELL; break;
    case INT8: case UINT8: EACH VALUE(uint8_t) = (uint8_t)CELL; break;
    case BOOLEAN:
        if (unit->version == 2) EACH VALUE(int) = CELL != 0;
        else EACH VALUE(uint8_t) = CELL != 0;
        break;
    default:
        if (!texts_from_cells(loop, unit, batch, row)) return false;
    }
    return call(loop, unit, batch);
}

/* A model may have hundreds, so they move a run at a time, in vectors. True if one is NaN. */
static bool doubles_to_cells(const Batch *batch, Cell *row) {
    uint64_t carries = 0; /* only what lies above infinity carries into the sign */
    for (size_t i = 0, count = batch->value_count, run; i < count; i += run) {
        const Cell *restrict from = (const Cell *)batch->values + i;
        Cell *restrict to = row + batch->cells[i];
        run = batch->runs[i];
        for (size_t k = 0; k < run; k++) carries |= ((to[k] = from[k]) & INT64_MAX) + 0x000fffffffffffff;
    }
    return carries >> 63;
}

bool batch_get(Loop *loop, Unit *unit, Batch *batch, Cell *row, bool refuse_nan) {
    size_t count = batch->value_count;
    bool nan = false;
    if (batch->type >= STRING) memset(batch->values, 0, count * sizeof(char *));
    if (!call(loop, unit, batch)) return false;
    switch (batch->type) {
    case FLOAT64: nan = doubles_to_cells(batch, row); break;
    case FLOAT32: EACH nan |= ((CELL = VALUE(uint32_t)) & INT32_MAX) > 0x7f800000; break;
    case INT8: EACH CELL = (Cell)VALUE(int8_t); break;
    case INT16: EACH CELL = (Cell)VALUE(int16_t); break;
    case INT32: EACH CELL = (Cell)VALUE(int32_t); break;
    case UINT8: EACH CELL = VALUE(uint8_t); break;
    case UINT16: EACH CELL = VALUE(uint16_t); break;
    case UINT32: EACH CELL = VALUE(uint32_t); break;
    case INT64: case UINT64: EACH CELL = VALUE(uint64_t); break;
    case BOOLEAN:
        if (unit->version == 2) EACH CELL = VALUE(int) != 0;
        else EACH CELL = VALUE(uint8_t) != 0;
        break;
    default: return texts_to_cells(loop, unit, batch, row);
    }
    return !(nan && refuse_nan) || unit_fail(loop, unit, "nan", "an output is NaN");
}
