/* Convoy's own solver, for a model-exchange FMU. docs/solver.md says what users can rely on.
 *
 * exchange.c makes the FMI calls, solver.c takes the substeps, crossings.c finds state events, and edges.c sees to states'
 * ranges. jacobian.c follows how the model's slopes depend on its states, and holds.c frees those that it holds still.
 * solver_state.c keeps and saves all that.
 *
 * Rows must have the same bits on every machine. So these files use + - * / alone, and no function of libm.
 * A change to any row's bits needs a new VERSION in scenario/model/solvers.py.
 */
#ifndef CONVOY_SOLVER_H
#define CONVOY_SOLVER_H

#include <math.h>
#include <string.h>

#include "loop.h"
#include "sparse.h"

enum { STAGES = 4, MOST_STATES = 20000, MOST_INDICATORS = 1 << 20 };
enum { SPARE_DIGITS = 3, ROOMY_DIGITS = 13 }; /* an output keeps so many beyond the tolerance's, and has room for so many */

#define INNER_SHARE 0.87173304301691801 /* of a substep, at which its second stage lies */

/* What has happened since the last substep. An abrupt event has moved a state, or turned an indicator. */
enum { NO_EVENT, QUIET_EVENT, ABRUPT_EVENT };

/* What one step leaves for the next, beside the first few vectors and the Jacobian. */
typedef struct {
    double time;     /* of the states. It never goes back */
    double strength; /* a bound on the rates of the Jacobian's motions */
    double behind_since; /* the time since which the model has named a time event that is not ahead, or infinity */
    int64_t time_events; /* so far */
    int64_t level;   /* a substep is the unit's step, halved so many times */
    int64_t evaluations, refreshed_at, probed_at, next_scan_at; /* counts of the model's evaluations */
    int64_t entry_count;                             /* of the Jacobian. 0 until it has been worked out */
    int64_t is_kinked;                               /* the Jacobian did not explain its own probe */
    int64_t uses_directions, depends_on_time, upset;
} Progression;

/* What a description declares of `count` states in a row. */
typedef struct {
    double count, nominal, least, most;
} Declared;

/* A substep. It runs between two shares of the unit's step, which are exact on the grid where times are not. */
typedef struct {
    double from, to, end_time;
} Span;

typedef struct Solver {
    Loop *loop;
    Unit *unit;
    int state_count, indicator_count, reference_count, declared_count;
    Declared *declared;
    uint32_t *references; /* of the states and then of their slopes, if the model gives directional derivatives */
    void *set_time, *set_states, *get_states, *get_slopes, *get_nominals, *get_indicators, *get_reals, *get_direction;
    void *complete, *enter_event, *update, *leave_event;
    double tolerance;
    int digits; /* that an output keeps */
    Progression at;

    /* The vectors lie in one block, in this order. Saved states hold those before `next_indicators`. */
    double *indicators, *states, *nominals;
    double *lags;        /* 1 for each indicator that has been seen to lag; see crossings.c */
    double *peaks;       /* each state's largest size so far */
    double *nudges;      /* by which the Jacobian and its probe move each state, up or down */
    double *diagonal;    /* of the Jacobian */
    double *response;    /* of the slopes to the probe, where the Jacobian was worked out */
    double *next_indicators, *inner_indicators; /* at a substep's end, and at its second stage */
    double *edge_indicators;                    /* with some states on the edges of their ranges */
    double *declared_nominals, *least, *most;
    double *earlier_states;                     /* just before a state event */
    double *slopes, *next_states, *next_slopes, *time_slopes, *defects, *stages[STAGES], *scratch[3];

    Sparse jacobian;
    double factored_for; /* the length of substep, or NaN */
    int false_alarms;    /* of bending indicators, in this step since its last state event */
    int turns_back;      /* of located crossings, likewise; see crossings.c */
    bool was_refused;    /* by the model, in the last try at a substep */
} Solver;

#define EACH_STATE(i) for (int i = 0; i < s->state_count; i++)

static inline double larger(double a, double b) { return a > b ? a : b; }
static inline double smaller(double a, double b) { return a < b ? a : b; }
static inline bool has_failed(const Solver *s) { return s->loop->failure.kind; }
static inline bool may_lag(const Solver *s) { return s->unit->version == 2 && s->indicator_count; } /* see crossings.c */

/* A substep that is so short needs no Jacobian, and the method is then an explicit one. */
static inline bool is_gentle(const Solver *s, double h) { return h * s->at.strength <= 1.0 / 16; }
static inline bool is_stiff(const Solver *s, double h) { return h * s->at.strength > 0.5; }

/* A state may be far smaller than its nominal, as some exporters give 1 for each. But it counts as at least a share of it. */
static inline double size_above(const Solver *s, int i, double share) {
    return larger(larger(fabs(s->states[i]), smaller(s->peaks[i], s->nominals[i])), share * s->nominals[i]);
}
static inline double size_of(const Solver *s, int i) { return size_above(s, i, 0x1p-10); }

static inline bool is_in_range(const Solver *s, int i, double x) { return x >= s->least[i] && x <= s->most[i]; }
static inline double length_of(const Solver *s, Span span) { return (span.to - span.from) * s->unit->step; }

static inline bool are_finite(const Solver *s, const double *values) {
    bool all = true;
    EACH_STATE(i) all &= isfinite(values[i]);
    return all;
}

/* exchange.c. These give false if the model refuses the point, a slope is not finite, or an indicator has become NaN.
 * That alone is no failure. */
bool model_place(Solver *, double time, const double *states);
bool model_slopes(Solver *, double *slopes);
bool model_indicators(Solver *, double *indicators);
bool model_catch_up(Solver *, double time); /* has it work out all its variables; see crossings.c */
bool model_direction(Solver *, const double *seed, double *change);
/* These give false only on a failure. */
bool model_complete(Solver *, bool step_is_done, bool *wants_event);
bool model_event(Solver *, bool step_is_done);

/* solver.c. The point is that of `next_states`. */
bool point_confine(Solver *, double h);     /* false if the model is not to be shown it */
bool point_evaluate(Solver *, double time); /* fills `next_indicators` and `next_slopes` */
double point_unconfined(const Solver *, int state); /* where the last substep that was tried would take it */
double span_try(Solver *, Span);            /* its error, in tolerances. If that is at most 1, the model is left at its end */

/* edges.c */
bool edges_evaluate(Solver *, double time); /* as `point_evaluate`, for a substep's end, which it may move */

/* crossings.c */
bool crossings_show(const Solver *);  /* between `indicators` and `next_indicators` */
double crossings_bend(const Solver *);
bool crossings_confirm(Solver *, double time);
bool crossings_end_span(Solver *, Span *); /* at the first of them, once it has passed its test. False if a part fails that */
bool crossings_are_near(Solver *, double h);

/* jacobian.c. All but the last are about the present states and slopes. */
bool jacobian_refresh(Solver *, double h); /* false on a failure */
bool jacobian_is_stale(Solver *, double h);
void jacobian_in_time(Solver *, double h);
double jacobian_doubt(Solver *, double h, double end_time, const double *defects);

/* holds.c, about the substep that has just been tried. */
bool holds_show(const Solver *, int state, double h);
bool holds_free(Solver *, double h, double end_time); /* moves `next_states`. False if the model refuses a point */

/* solver_state.c */
bool solver_make_room(Solver *);
bool solver_is_too_large(Solver *); /* fails the unit */

#endif
