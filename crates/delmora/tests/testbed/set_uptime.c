// An LD_PRELOAD library: CLOCK_BOOTTIME is UPTIME_S seconds at the start of the process.
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t offset_s;

__attribute__((constructor)) static void compute_offset(void) {
    struct timespec uptime;
    syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &uptime);
    offset_s = atol(getenv("UPTIME_S")) - uptime.tv_sec;
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_BOOTTIME) {
        time->tv_sec += offset_s;
    }
    return result;
}
