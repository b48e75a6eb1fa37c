/* Reckons the memory that MessagePack would take as Python's objects, without building any.
 *
 * It knows no types, so each value counts as the largest object that it may become.
 */
#include "rows.h"

/* In bytes. A map may become a dict or a struct, and a byte of text four, if one character needs them. */
enum { SLOT = 8, NUMBER = 32, BYTES = 48, TEXT = 56, LETTER = 4, ARRAY = 64, MAP = 176, ENTRY = 64, EXTENSION = 96 };

typedef struct {
    const unsigned char *at, *end;
} Reader;

static uint64_t skip(Reader *reader, uint64_t size) {
    reader->at += Py_MIN(size, (uint64_t)(reader->end - reader->at));
    return size;
}

static uint64_t length(Reader *reader, int width) {
    uint64_t value = 0;
    while (width-- && reader->at < reader->end) value = value << 8 | *reader->at++;
    return value;
}

static uint64_t text(Reader *reader, uint64_t size) { /* Python keeps one copy of the shortest */
    return skip(reader, size) < 2 ? 0 : TEXT + LETTER * size;
}

/* Of the next value, less the values in it, which follow. */
static uint64_t next_bytes(Reader *reader) {
    int mark = *reader->at++;
    switch (mark) {
    case 0x80 ... 0x8f: return MAP + ENTRY * (mark & 0xf);
    case 0xde ... 0xdf: return MAP + ENTRY * length(reader, 2 << (mark - 0xde));
    case 0x90 ... 0x9f: return ARRAY + SLOT * (mark & 0xf);
    case 0xdc ... 0xdd: return ARRAY + SLOT * length(reader, 2 << (mark - 0xdc));
    case 0xa0 ... 0xbf: return text(reader, mark & 0x1f);
    case 0xd9 ... 0xdb: return text(reader, length(reader, 1 << (mark - 0xd9)));
    case 0xc4 ... 0xc6: return BYTES + skip(reader, length(reader, 1 << (mark - 0xc4)));
    case 0xc7 ... 0xc9: return EXTENSION + skip(reader, 1 + length(reader, 1 << (mark - 0xc7)));
    case 0xd4 ... 0xd8: return EXTENSION + skip(reader, 1 + (1 << (mark - 0xd4)));
    case 0xca ... 0xd3: return skip(reader, 1 << (mark & 3)), NUMBER;
    case 0xe0 ... 0xff: return NUMBER;
    default: return 0; /* None, a Boolean, or a number of which Python keeps one copy */
    }
}

PyObject *decoded_bytes(PyObject *module, PyObject *encoded) {
    Py_buffer view;
    if (PyObject_GetBuffer(encoded, &view, PyBUF_SIMPLE)) return NULL;
    Reader reader = {view.buf, (unsigned char *)view.buf + view.len};
    uint64_t total = 0;
    while (reader.at < reader.end && total < INT64_MAX) total += next_bytes(&reader);
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLongLong(total);
}
