/* One simulated network line: it carries bytes between pairs of sockets, late and at a limited rate.
 *
 * Bytes are read only when the line has room for them, so a queue builds up in the sender's socket, as
 * it does on a real slow link. The delay is the same for all, so what is in flight is one FIFO each way.
 * When the delay is shortened, newer bytes wait behind those that are on their way.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum {
    READ_BYTES = 128 << 10,
    WINDOW_BYTES = 4 << 20, /* in flight on one flow, like TCP's largest window */
    READS_A_PASS = 64,
    EARLY_NS = 50000,     /* delivered this much too soon, to spare a wake-up */
    QUANTUM_NS = 500000,  /* a flow's time slice on a limited line */
    AHEAD_NS = 1000000,   /* how far ahead a limited line is booked, to stay busy between wake-ups */
    HEAL_CHECK_NS = 5000000,
    /* Waking for each packet costs more than carrying it, so a busy line with a long delay works in rounds. */
    NAP_NS = 300000,
    NAP_FROM_DELAY_NS = 5000000,
    BUSY_READS = 8,
    BUSY_SPAN_NS = 4000000,
};
#define NEVER INT64_MAX

/* An entry of the relay's controls, which other processes map too. See controls.py. */
typedef struct {
    _Atomic uint64_t cut, sent_bytes, received_bytes, round_trip_ns, side;
    uint64_t padding[3];
} Slot;

typedef struct {
    int32_t fd[2], slot[2]; /* the dialler's, then the dialled party's */
    int32_t delay_slot;     /* the one whose round trip applies; it is the same length for a whole line */
} Order;

typedef struct Chunk {
    struct Chunk *next;
    struct Flow *flow;
    int64_t due_ns;
    size_t size, written; /* size 0: the end of the stream */
    char data[];
} Chunk;

typedef struct {
    Chunk *first, *last;
} Chunks;

/* One direction of a connection. Flow i reads from socket i and writes to the other. */
typedef struct Flow {
    struct Pair *pair;
    struct Flow *next;
    int side;
    bool readable, hung_up, queued, read_all, finished;
    size_t held_bytes;
    Chunks arrived; /* past the line, but the receiver is full or cut */
} Flow;

typedef struct {
    Flow *first, *last;
} Flows;

typedef struct Pair {
    struct Pair *next_parked, *next_dead;
    Flow flow[2];
    int fd[2];
    Slot *slot[2], *delay_slot;
    int chunks_in_flight;
    bool parked, dead;
} Pair;

/* Flows that have just woken up go before busy ones, as in fq_codel, but get at most half the bytes. */
typedef struct {
    Flows fresh, busy;
    int64_t fresh_credit_bytes, free_at_ns;
    Chunks in_flight;
} Direction;

typedef struct {
    int epoll, timer;
    int64_t delay_ns, timer_ns, heal_check_ns;
    int64_t span_end_ns, slack_ns; /* slack: what a nap adds on average, at reading and at writing each */
    int span_reads;
    bool busy;
    double ns_per_byte;
    size_t quantum_bytes;
    Direction direction[2];
    Pair *parked, *dead;
    char buffer[READ_BYTES];
} Line;

#define PUSH(queue, item)                                                                                  \
    ((item)->next = NULL, *((queue).first ? &(queue).last->next : &(queue).first) = (item),                \
     (queue).last = (item))

static int64_t now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void *allocate(size_t size) {
    void *memory = malloc(size);
    if (!memory) abort(); /* dropping bytes from the middle of a stream would be worse */
    return memory;
}

/* Whether the pair is cut. If so, it is looked at again until it is healed. */
static bool park_if_cut(Line *line, Pair *pair) {
    const Slot *one = pair->slot[0], *other = pair->slot[1];
    if (!one->cut && !other->cut && (!one->side || !other->side || one->side == other->side)) return false;
    if (!pair->parked) {
        pair->parked = true;
        pair->next_parked = line->parked;
        line->parked = pair;
    }
    return true;
}

static bool may_read(const Flow *flow) {
    return flow->readable && !flow->read_all && !flow->finished && !flow->arrived.first &&
           flow->held_bytes < WINDOW_BYTES;
}

static void queue_to_read(Flows *flows, Flow *flow) {
    if (flow->queued || !may_read(flow)) return;
    flow->queued = true;
    PUSH(*flows, flow);
}

/* A pair is freed only between passes, because this pass's events may still point to it. */
static void bury_if_done(Line *line, Pair *pair) {
    const Flow *flow = pair->flow;
    if (pair->dead || pair->parked || pair->chunks_in_flight) return;
    if (!flow[0].finished || !flow[1].finished || flow[0].queued || flow[1].queued) return;
    pair->dead = true;
    pair->next_dead = line->dead;
    line->dead = pair;
}

static void write_arrived(Line *line, Flow *flow) {
    Pair *pair = flow->pair;
    int fd = pair->fd[!flow->side];
    for (Chunk *chunk; (chunk = flow->arrived.first);) {
        if (park_if_cut(line, pair)) return;
        if (!chunk->size) {
            shutdown(fd, SHUT_WR);
            flow->finished = true;
        }
        while (!flow->finished && chunk->written < chunk->size) {
            ssize_t count = send(fd, chunk->data + chunk->written, chunk->size - chunk->written, MSG_NOSIGNAL);
            if (count >= 0) chunk->written += count;
            else if (errno == EAGAIN) return;
            else if (errno != EINTR) flow->finished = true; /* the receiver is gone */
        }
        flow->arrived.first = chunk->next;
        flow->held_bytes -= chunk->size;
        free(chunk);
    }
    queue_to_read(&line->direction[flow->side].fresh, flow);
    bury_if_done(line, pair);
}

static size_t read_chunk(Line *line, Flow *flow, int64_t now) {
    Pair *pair = flow->pair;
    Direction *direction = &line->direction[flow->side];
    ssize_t count = recv(pair->fd[flow->side], line->buffer, line->quantum_bytes, 0);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) {
        flow->readable = errno == EINTR;
        return 0;
    }
    size_t size = count > 0 ? count : 0; /* a reset travels as an end of stream */
    line->span_reads++;
    flow->read_all = !size;
    flow->readable = size == line->quantum_bytes || flow->hung_up;
    flow->held_bytes += size;
    *(flow->side ? &pair->slot[0]->received_bytes : &pair->slot[0]->sent_bytes) += size;

    if (direction->free_at_ns < now) direction->free_at_ns = now;
    direction->free_at_ns += (int64_t)(size * line->ns_per_byte);
    Chunk *chunk = allocate(sizeof(Chunk) + size);
    line->delay_ns = pair->delay_slot->round_trip_ns / 2;
    int64_t due_ns = direction->free_at_ns + line->delay_ns - line->slack_ns;
    *chunk = (Chunk){.flow = flow, .due_ns = due_ns, .size = size};
    memcpy(chunk->data, line->buffer, size);
    PUSH(direction->in_flight, chunk);
    pair->chunks_in_flight++;
    return size;
}

static void read_flows(Line *line, Direction *direction) {
    int64_t quantum = line->quantum_bytes;
    for (int i = 0; i < READS_A_PASS && (direction->fresh.first || direction->busy.first); i++) {
        int64_t now = now_ns();
        if (direction->free_at_ns > now + AHEAD_NS) return;
        if (!direction->busy.first) direction->fresh_credit_bytes = quantum;
        bool fresh = direction->fresh.first && direction->fresh_credit_bytes > 0;
        Flows *flows = fresh ? &direction->fresh : &direction->busy;
        Flow *flow = flows->first;
        flows->first = flow->next;
        flow->queued = false;
        if (may_read(flow) && !park_if_cut(line, flow->pair)) {
            int64_t size = read_chunk(line, flow, now);
            if (fresh) direction->fresh_credit_bytes -= size;
            else if (direction->fresh_credit_bytes < quantum) direction->fresh_credit_bytes += size;
            queue_to_read(&direction->busy, flow);
        }
        bury_if_done(line, flow->pair);
    }
}

static void deliver(Line *line, Direction *direction) {
    int64_t until_ns = now_ns() + EARLY_NS + line->slack_ns;
    for (Chunk *chunk; (chunk = direction->in_flight.first) && chunk->due_ns <= until_ns;) {
        direction->in_flight.first = chunk->next;
        Flow *flow = chunk->flow;
        bool blocked = flow->arrived.first;
        flow->pair->chunks_in_flight--;
        PUSH(flow->arrived, chunk);
        if (!blocked) write_arrived(line, flow);
    }
}

static void resume_healed(Line *line) {
    if (!line->parked || now_ns() < line->heal_check_ns) return;
    line->heal_check_ns = now_ns() + HEAL_CHECK_NS;
    Pair *next = line->parked;
    line->parked = NULL;
    for (Pair *pair; (pair = next);) {
        next = pair->next_parked;
        pair->parked = false;
        if (park_if_cut(line, pair)) continue;
        write_arrived(line, &pair->flow[0]);
        write_arrived(line, &pair->flow[1]);
    }
}

static void free_dead(Line *line) {
    for (Pair *pair; (pair = line->dead);) {
        line->dead = pair->next_dead;
        for (int side = 0; side < 2; side++) {
            /* A child forked by this process could keep a closed socket in the epoll set. */
            epoll_ctl(line->epoll, EPOLL_CTL_DEL, pair->fd[side], NULL);
            close(pair->fd[side]);
        }
        free(pair);
    }
}

/* Returns epoll's timeout: 0 if there is work now or after a nap, else -1 with the timer set. */
static int plan_wake_up(Line *line) {
    int64_t wake_ns = line->parked ? line->heal_check_ns : NEVER;
    for (Direction *direction = line->direction; direction < line->direction + 2; direction++) {
        const Chunk *chunk = direction->in_flight.first;
        if (chunk && chunk->due_ns - EARLY_NS < wake_ns) wake_ns = chunk->due_ns - EARLY_NS;
        if ((direction->fresh.first || direction->busy.first) && direction->free_at_ns - AHEAD_NS < wake_ns)
            wake_ns = direction->free_at_ns - AHEAD_NS;
    }
    int64_t now = now_ns();
    if (now > line->span_end_ns) {
        bool recent = now < line->span_end_ns + BUSY_SPAN_NS;
        line->busy = recent && line->span_reads >= BUSY_READS && line->delay_ns >= NAP_FROM_DELAY_NS;
        line->slack_ns = 0;
        line->span_end_ns = now + BUSY_SPAN_NS;
        line->span_reads = 0;
    }
    if (wake_ns <= now) return 0;
    if (line->busy) {
        nanosleep(&(struct timespec){.tv_nsec = NAP_NS}, NULL);
        int64_t half_ns = (now_ns() - now) / 2; /* a nap always runs over */
        line->slack_ns = half_ns < NAP_NS ? half_ns : NAP_NS;
        return 0;
    }
    if (wake_ns != NEVER && wake_ns != line->timer_ns) {
        struct itimerspec when = {.it_value = {wake_ns / 1000000000, wake_ns % 1000000000}};
        timerfd_settime(line->timer, TFD_TIMER_ABSTIME, &when, NULL);
        line->timer_ns = wake_ns;
    }
    return -1;
}

static bool watch(Line *line, int fd, uint32_t events, void *tag) {
    return !epoll_ctl(line->epoll, EPOLL_CTL_ADD, fd, &(struct epoll_event){events, {.ptr = tag}});
}

static bool take_order(Line *line, int orders, Slot *slots, size_t slot_count) {
    Order order;
    if (read(orders, &order, sizeof order) != sizeof order) return false;
    errno = EINVAL;
    if ((size_t)order.delay_slot >= slot_count) return false;
    Pair *pair = allocate(sizeof(Pair));
    *pair = (Pair){.delay_slot = &slots[order.delay_slot]};
    for (int side = 0; side < 2; side++) {
        errno = EINVAL;
        if ((size_t)order.slot[side] >= slot_count) return false;
        pair->fd[side] = order.fd[side];
        pair->slot[side] = &slots[order.slot[side]];
        pair->flow[side] = (Flow){.pair = pair, .side = side};
        if (!watch(line, order.fd[side], EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, &pair->flow[side]))
            return false;
    }
    return true;
}

/* Returns only after a failure, with errno set. */
static void run(Line *line, int orders, Slot *slots, size_t slot_count) {
    line->epoll = epoll_create1(EPOLL_CLOEXEC);
    line->timer = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
    if (!watch(line, orders, EPOLLIN, line) || !watch(line, line->timer, EPOLLIN | EPOLLET, NULL)) return;
    for (;;) {
        struct epoll_event events[256];
        int count = epoll_wait(line->epoll, events, 256, plan_wake_up(line));
        if (count < 0 && errno != EINTR) return;
        for (int i = 0; i < count; i++) {
            if (events[i].data.ptr == line) {
                if (!take_order(line, orders, slots, slot_count)) return;
            } else if (events[i].data.ptr) {
                Flow *flow = events[i].data.ptr, *back = &flow->pair->flow[!flow->side];
                flow->hung_up |= (events[i].events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
                flow->readable |= flow->hung_up || (events[i].events & EPOLLIN);
                queue_to_read(&line->direction[flow->side].fresh, flow);
                if (back->arrived.first) write_arrived(line, back);
            }
        }
        resume_healed(line);
        for (int side = 0; side < 2; side++) {
            read_flows(line, &line->direction[side]);
            deliver(line, &line->direction[side]);
        }
        free_dead(line);
    }
}

static PyObject *carry(PyObject *module, PyObject *arguments) {
    int orders;
    Py_buffer slots;
    double bytes_per_s;
    if (!PyArg_ParseTuple(arguments, "iw*d", &orders, &slots, &bytes_per_s)) return NULL;
    Line *line = memset(allocate(sizeof(Line)), 0, sizeof(Line));
    line->ns_per_byte = bytes_per_s > 0 ? 1e9 / bytes_per_s : 0;
    double quantum = bytes_per_s > 0 ? QUANTUM_NS / line->ns_per_byte : READ_BYTES;
    line->quantum_bytes = quantum < 1500 ? 1500 : quantum > READ_BYTES ? READ_BYTES : quantum;
    Py_BEGIN_ALLOW_THREADS
    run(line, orders, slots.buf, slots.len / sizeof(Slot));
    Py_END_ALLOW_THREADS
    PyErr_SetFromErrno(PyExc_OSError);
    PyBuffer_Release(&slots);
    return NULL;
}

static PyMethodDef methods[] = {{"carry", carry, METH_VARARGS, NULL}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "convoy.fleet._native", NULL, 0, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
