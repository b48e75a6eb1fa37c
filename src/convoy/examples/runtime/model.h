/* What a stand-in model is written against. A model is one C file that defines `struct Model` and
 * the three functions below. The struct holds the model's whole state, and no pointers.
 *
 * It starts with the model's variables, one declaration a line. description.py reads those lines to
 * write modelDescription.xml, and a variable's value reference is its place among them.
 */
#pragma once

#include <math.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define INPUT(name, unit, start, description) double name
#define PARAMETER(name, unit, start, description) double name
#define COUNT(name, start, description) double name /* an integer parameter, at least 1 */
#define OUTPUT(name, unit, description) double name
#define INTEGER_INPUT(name, start, description) double name
#define INTEGER_OUTPUT(name, description) double name /* the model keeps it whole */

typedef struct Model Model;

void model_start(Model *m);                    /* sets the states from the parameters; may be repeated */
void model_step(Model *m, double t, double h); /* moves the states from t to t + h, with inputs held */
void model_outputs(Model *m, double t);        /* sets the outputs, and changes nothing else */

/* The build appends this to each model. */
typedef struct {
    const char *token;
    size_t size_bytes;
    const char *kinds; /* a letter for each variable: Input, Parameter or Output, in lower case for an integer */
    const double *starts;
    int saves_state;
    size_t diagnostics; /* further outputs, which the runtime makes up from the variables */
} Description;

extern const Description description;
