/* A unit's own folders. */
#ifndef CONVOY_PLACE_H
#define CONVOY_PLACE_H

#include <stdbool.h>

typedef struct Place Place;

/* The state of drand48, as lcong48 takes it: its value, its factor and its addend. */
typedef struct {
    unsigned short parts[7];
} Random48;

void places_follow(void); /* until this is called, every place is NULL and entering one does nothing */
void places_seal(void);   /* for a scout, which cannot change its working folder */
bool place_new(const char *folder, Place **made); /* sets errno if it fails */
void place_free(Place *);
void place_enter(Place *, bool stepping);
Random48 place_random48(const Place *);
void place_set_random48(Place *, Random48);

#endif
