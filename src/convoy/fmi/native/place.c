/* Gives the unit that runs its own working folder, HOME, TMPDIR and sequence of drand48; see isolate.py.
 *
 * They stay until another unit runs, so a worker with one unit pays nothing for this.
 */
#define _GNU_SOURCE
#include "place.h"

#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct Place {
    int work_fd;
    bool may_have_moved; /* a model may change its working folder before its first step */
    unsigned short random48[3]; /* while another unit runs; zeros are what a new process has */
    size_t length;
    char folder[];
};

static const struct {
    const char *name, *folder;
} VARIABLES[] = {{"HOME=", "/home"}, {"TMPDIR=", "/tmp"}, {"TMP=", "/tmp"}, {"TEMP=", "/tmp"}};
enum { VARIABLE_COUNT = sizeof VARIABLES / sizeof *VARIABLES, FOLDER_FLAGS = O_PATH | O_DIRECTORY | O_CLOEXEC };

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
    **made = (Place){.work_fd = fd, .length = strlen(folder)};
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

void place_enter(Place *place, bool stepping) {
    if (!place) return;
    if (place != current) {
        if (!sealed) change_folders(place); /* a scout reaches no file, so it may as well name the wrong ones */
        unsigned short *random48 = seed48(place->random48);
        if (current) memcpy(current->random48, random48, sizeof current->random48);
        current = place;
    }
    if (!stepping) place->may_have_moved = true;
}
