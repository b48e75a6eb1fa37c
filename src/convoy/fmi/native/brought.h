#ifndef CONVOY_BROUGHT_H
#define CONVOY_BROUGHT_H

/* Ends the process, with the reason, if the model would get one of its libraries in place of one that the FMU brings.
 * `library` is the model's own, in FMU/binaries/PLATFORM. */
void brought_check(const char *library);

#endif
