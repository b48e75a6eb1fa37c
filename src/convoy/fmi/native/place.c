/* Gives the unit that runs its own working folder, HOME, TMPDIR and sequence of drand48; see isolate.py.
 *
 * They stay until another unit runs, so a worker with one unit pays nothing for this.
 */
#define _GNU_SOURCE
#include "place.h"

#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct Place {
    int work_fd;
    bool may_have_moved; /* a model may change its working folder before its first step */
    Random48 random48; /* while another unit runs */
    size_t length;
    char folder[];
};

static const struct {
    const char *name, *folder;
} VARIABLES[] = {{"HOME=", "/home"}, {"TMPDIR=", "/tmp"}, {"TMP=", "/tmp"}, {"TEMP=", "/tmp"}};
enum { VARIABLE_COUNT = sizeof VARIABLES / sizeof *VARIABLES, FOLDER_FLAGS = O_PATH | O_DIRECTORY | O_CLOEXEC };

static const Random48 OF_A_NEW_PROCESS = {{0, 0, 0, 0xe66d, 0xdeec, 0x5, 0xb}};

static char entries[VARIABLE_COUNT][PATH_MAX + 32]; /* the environment points at these */
static bool follows, sealed;
static Place *current;

void places_follow(void) {
    for (int i = 0; i < VARIABLE_COUNT; i++) putenv(strcpy(entries[i], VARIABLES[i].name));
    follows = true;
}

void places_seal(void) { sealed = true; }

bool place_new(const char *folder, Place **made) {
    *made = NULL;
    if (!follows) return true;
    char work[PATH_MAX + 8];
    snprintf(work, sizeof work, "%s/work", folder);
    int fd = open(work, FOLDER_FLAGS); /* fails if the path is too long */
    if (fd < 0) return false;
    if (!(*made = malloc(sizeof(Place) + strlen(folder) + 1))) return close(fd), false;
    **made = (Place){.work_fd = fd, .random48 = OF_A_NEW_PROCESS, .length = strlen(folder)};
    strcpy((*made)->folder, folder);
    return true;
}

void place_free(Place *place) {
    if (!place) return;
    if (place == current) current = NULL;
    close(place->work_fd);
    free(place);
}

static void change_folders(Place *place) {
    int fd = current && current->may_have_moved ? open(".", FOLDER_FLAGS) : -1;
    if (fd >= 0) {
        close(current->work_fd);
        current->work_fd = fd;
        current->may_have_moved = false;
    }
    if (fchdir(place->work_fd)) abort(); /* it must not run in another unit's folder */
    for (int i = 0; i < VARIABLE_COUNT; i++) {
        char *value = entries[i] + strlen(VARIABLES[i].name);
        strcpy(mempcpy(value, place->folder, place->length), VARIABLES[i].folder);
    }
}

/* No call gives the factor and the addend, but one draw from 0 and one from 1 show them. It resets the generator. */
static Random48 take_random48(void) {
    unsigned short from_0[4] = {0}, from_1[4] = {1};
    nrand48(from_0), nrand48(from_1);
    uint64_t factor;
    memcpy(&factor, from_1, sizeof factor), factor -= from_0[0];
    unsigned short *value = seed48(from_1);
    return (Random48){{value[0], value[1], value[2], factor, factor >> 16, factor >> 32, from_0[0]}};
}

Random48 place_random48(const Place *place) {
    if (place != current) return place->random48;
    Random48 state = take_random48();
    lcong48(state.parts);
    return state;
}

void place_set_random48(Place *place, Random48 state) {
    place->random48 = state;
    if (place == current) lcong48(state.parts);
}

void place_enter(Place *place, bool stepping) {
    if (!place) return;
    if (place != current) {
        if (!sealed) change_folders(place); /* a scout reaches no file, so it may as well name the wrong ones */
        if (current) current->random48 = take_random48();
        lcong48(place->random48.parts);
        current = place;
    }
    if (!stepping) place->may_have_moved = true;
}
