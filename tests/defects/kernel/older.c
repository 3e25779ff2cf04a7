/* Preloaded, it takes the flag that Linux 6.6 added out of the kernel's FUSE_INIT, and then makes the file MARK. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { FUSE_INIT = 26, DIRECT_IO_ALLOW_MMAP = 1 << (36 - 32) };
struct init { uint32_t length, opcode, header[8], major, minor, readahead, flags, flags2; };

ssize_t read(int file, void *buffer, size_t size) {
    ssize_t got = syscall(SYS_read, file, buffer, size);
    struct init *init = buffer;
    if (got >= (ssize_t)sizeof *init && init->length == got && init->opcode == FUSE_INIT && init->major == 7) {
        init->flags2 &= ~DIRECT_IO_ALLOW_MMAP;
        close(creat(MARK, 0644));
    }
    return got;
}
