/* A unit's own folders. */
#ifndef CONVOY_PLACE_H
#define CONVOY_PLACE_H

#include <stdbool.h>

typedef struct Place Place;

void places_follow(void); /* until this is called, every place is NULL and entering one does nothing */
void places_seal(void);   /* for a scout, which cannot change its working folder */
bool place_new(const char *folder, Place **made); /* sets errno if it fails */
void place_free(Place *);
void place_enter(Place *, bool stepping);

#endif
