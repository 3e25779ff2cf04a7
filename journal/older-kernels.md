# Zeros on Linux before 6.6

Debian 12 has 6.1. There a handle that bypasses the cache cannot be mapped shared, so reads go through the cache, and a read beside a truncation gave zeros within
a second (`pilot/older-kernel-reads-zeros`). The node has shortened the file, the kernel has yet to, and it fills the short answer up.

| Option | Outcome |
|---|---|
| Refuse such a kernel | Right, but it shuts out the system that we name |
| Bypass the cache all the same | Right, but every shared mapping fails with `ENODEV` |
| Have the gate set `O_DIRECT` for plain reads too | Not built: after a short direct read the kernel goes on through the cache |
| Answer from the old version for a while | Not built: the node does not know for how long, and old bytes would lie past the end of a partial page |
| Hold a short answer until the kernel's size is no greater | Taken |

The kernel's size can be read without asking the file system, by `statx` with `AT_STATX_DONT_SYNC` on the reader's own descriptor. Before, the script and a variant
with three pages and a partial truncation each showed within 2 s. After, seven runs of 30 s held, six of them at a load of 65. It costs one look into `/proc` for each read of a
file's last page, on those kernels only.

## What is left

- It was run on a new kernel with one flag hidden, and not on 6.1 itself.
- A reader that is descheduled between taking such a page and looking at the size, for as long as the file takes to be written again, could still see zeros. No run showed that.
- A node that may not look at the reader has no protection, and `sendfile` was not tried.
