/* Preloaded into smbd, which examines every mount of its machine whenever a client connects.
 * The lab's machines share one table of mounts, and those of paused nodes would hold it up. */
#include <stdio.h>
#include <stdlib.h>

FILE *setmntent(const char *path, const char *mode) {
    (void)path;
    return fopen(getenv("HAWSER_LAB_MTAB"), mode);
}
