/* A library that an FMU brings along. It keeps a global, and changes the rounding as it is loaded. */
#include <fenv.h>

double kept_gain;

__attribute__((constructor)) static void on_load(void) { fesetround(FE_UPWARD); }
