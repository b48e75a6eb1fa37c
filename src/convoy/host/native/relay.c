/* Passes guesses to a scout and its answers to the agent, for as long as nothing else happens.
 *
 * A worker wakes twice for each, with cold caches, and the interpreter then costs more than all the work. So this
 * makes the same calls as the worker's loop does, without it. It decides nothing: whatever is unusual, it hands back. */
#include "windows.h"

#include <math.h>
#include <poll.h>
#include <sys/socket.h>

#include "../../fmi/native/line.h"

enum { READ_BYTES = 64 << 10 };
typedef uint32_t Length; /* before each message; see base/worker_messages.py */
typedef enum { FAILED, GOES_ON, HANDS_BACK } Outcome;

static PyObject *LineClass;

typedef struct {
    Windows *windows;
    Line *line;
    long long turn, next_step;
    double step_cost_s, hold_s;
    int agent_fd;
    PyObject *fork, *outbox, *decode, *encode, *begin, *answer;
    char *input; /* of READ_BYTES */
} Relay;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static Outcome goes_on_if_true(PyObject *result) {
    Outcome outcome = !result ? FAILED : result == Py_True ? GOES_ON : HANDS_BACK;
    Py_XDECREF(result);
    return outcome;
}

static bool post(Relay *relay, PyObject *message) {
    PyObject *data = PyObject_CallOneArg(relay->encode, message);
    Py_ssize_t at = PyByteArray_GET_SIZE(relay->outbox);
    Length size = data ? PyBytes_GET_SIZE(data) : 0;
    bool ok = data && !PyByteArray_Resize(relay->outbox, at + sizeof size + size);
    if (ok) memcpy(mempcpy(PyByteArray_AS_STRING(relay->outbox) + at, &size, sizeof size), PyBytes_AS_STRING(data), size);
    Py_XDECREF(data);
    return ok;
}

/* What cannot be sent at once stays in the outbox. */
static Outcome send_outbox(Relay *relay) {
    Py_ssize_t size = PyByteArray_GET_SIZE(relay->outbox);
    if (!size) return GOES_ON;
    char *bytes = PyByteArray_AS_STRING(relay->outbox);
    ssize_t sent = send(relay->agent_fd, bytes, size, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent <= 0) return HANDS_BACK;
    memmove(bytes, bytes + sent, size - sent);
    return PyByteArray_Resize(relay->outbox, size - sent) ? FAILED : sent < size ? HANDS_BACK : GOES_ON;
}

static Outcome pass_answer(Relay *relay) {
    PyObject *answer = PyObject_CallNoArgs(relay->answer);
    if (!answer || answer == Py_None) return goes_on_if_true(answer);
    PyObject *scouted = windows_close(relay->windows, answer, relay->turn, Py_None);
    bool ok = scouted && (scouted == Py_None || post(relay, scouted));
    Py_DECREF(answer), Py_XDECREF(scouted);
    return ok ? send_outbox(relay) : FAILED;
}

/* Takes the first message of the input, and sets `used`, if that is the next guess. */
static Outcome pass_guess(Relay *relay, size_t size, size_t *used) {
    Length length;
    const char *input = relay->input;
    memcpy(&length, input, sizeof length);
    if (relay->windows->guess || size < sizeof length || length > size - sizeof length) return HANDS_BACK;
    PyObject *guess = PyObject_CallFunction(relay->decode, "y#", input + sizeof length, (Py_ssize_t)length), *window;
    Outcome outcome = guess ? HANDS_BACK : FAILED;
    if (guess && is_guess_for(guess, relay->turn, relay->next_step)) {
        *used = sizeof length + length;
        window = windows_open(relay->windows, guess, relay->step_cost_s);
        outcome = window ? goes_on_if_true(PyObject_CallOneArg(relay->begin, window)) : FAILED;
        if (outcome == HANDS_BACK) outcome = goes_on_if_true(PyObject_CallOneArg(relay->fork, window));
        Py_XDECREF(window);
    }
    Py_XDECREF(guess);
    return outcome;
}

static PyObject *run(Relay *relay) {
    const Line *line = relay->line;
    for (Outcome outcome = GOES_ON;;) {
        if (outcome != GOES_ON) return outcome == FAILED ? NULL : Py_NewRef(Py_None);
        bool awaits = relay->windows->guess, holds = PyByteArray_GET_SIZE(relay->outbox);
        if (awaits && !line->asked) {
            outcome = pass_answer(relay);
            continue;
        }
        double left_s = awaits ? (holds ? fmin(line->began_s + relay->hold_s, line->due_s) : line->due_s) - now_s() : 0;
        struct pollfd fds[] = {{relay->agent_fd, POLLIN}, {line->replies_fd, POLLIN}};
        int ready;
        Py_BEGIN_ALLOW_THREADS
        ready = poll(fds, 1 + awaits, awaits || holds ? (int)ceil(1000 * fmin(fmax(left_s, 0), 3600)) : -1);
        Py_END_ALLOW_THREADS
        if (ready <= 0 || fds[1].revents & ~POLLIN) {
            outcome = HANDS_BACK; /* it is late, or has ended */
        } else if (fds[1].revents) {
            outcome = pass_answer(relay);
        } else {
            size_t used = 0;
            ssize_t size = recv(relay->agent_fd, relay->input, READ_BYTES, MSG_DONTWAIT);
            outcome = size > 0 ? pass_guess(relay, size, &used) : HANDS_BACK;
            if (outcome != FAILED && size > (ssize_t)used) return PyBytes_FromStringAndSize(relay->input + used, size - used);
        }
    }
}

static PyObject *relay(PyObject *module, PyObject *args) {
    char input[READ_BYTES];
    Relay r = {.input = input};
    if (!PyArg_ParseTuple(args, "(O!O!OLLd)iYdOO", &WindowsType, &r.windows, LineClass, &r.line, &r.fork, &r.turn,
                          &r.next_step, &r.step_cost_s, &r.agent_fd, &r.outbox, &r.hold_s, &r.decode, &r.encode))
        return NULL;
    r.begin = PyObject_GetAttrString((PyObject *)r.line, "begin");
    r.answer = r.begin ? PyObject_GetAttrString((PyObject *)r.line, "answer") : NULL;
    PyObject *rest = r.answer ? run(&r) : NULL;
    Py_XDECREF(r.begin), Py_XDECREF(r.answer);
    return rest;
}

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "convoy.host._native", .m_size = -1,
                             .m_methods = (PyMethodDef[]){{"relay", relay, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&MODULE);
    if (module && (LineClass = imported("convoy.fmi._native", "Line")) && windows_prepare(module) && mailbox_prepare(module)) return module;
    Py_XDECREF(module);
    return NULL;
}
