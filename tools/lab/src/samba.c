/* Preloaded into smbd, which loads modules from one folder only. The lab installs nothing there, so this gives it ours from elsewhere. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>

void *dlopen(const char *path, int flags) {
    void *(*real)(const char *, int) = dlsym(RTLD_NEXT, "dlopen");
    const char *built = getenv("HAWSER_SAMBA_MODULE");
    return real(built && path && strstr(path, "/vfs/hawser.so") ? built : path, flags);
}
