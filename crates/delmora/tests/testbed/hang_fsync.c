// An LD_PRELOAD library: fdatasync blocks while the working directory has a file named `hang-DIR`,
// where DIR is the name of the directory that holds the synced file.
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link[64], path[PATH_MAX] = {0}, marker[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0) {
        snprintf(marker, sizeof marker, "hang-%s", basename(dirname(path)));
        while (access(marker, F_OK) == 0) {
            usleep(10000);
        }
    }
    return syscall(SYS_fdatasync, descriptor);
}
