/* Preloaded into a node: shifts its wall clock by the seconds stored in $HAWSER_LAB_CLOCK.
 * The file is mapped, so a new offset takes effect at once. Monotonic clocks are left alone.
 * While the file's second number is not zero, time stands still for the disk: no sync begins. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static const volatile int64_t *offset;

__attribute__((constructor)) static void map_offset(void) {
    const char *path = getenv("HAWSER_LAB_CLOCK");
    int file = path ? open(path, O_RDONLY) : -1;
    offset = mmap(NULL, 2 * sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
    if (offset == MAP_FAILED) abort();
    close(file);
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!true_clock) map_offset(); /* another library's constructor may ask before ours has run */
    int result = true_clock(clock, now);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *offset;
    return result;
}

int gettimeofday(struct timeval *now, void *zone) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *now) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    if (now) *now = exact.tv_sec;
    return exact.tv_sec;
}

static int sync_when_allowed(long call, int file) {
    if (!true_clock) map_offset();
    while (offset[1]) usleep(1000);
    return syscall(call, file);
}

int fsync(int file) { return sync_when_allowed(SYS_fsync, file); }
int fdatasync(int file) { return sync_when_allowed(SYS_fdatasync, file); }
