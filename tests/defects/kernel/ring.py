"""The least of io_uring: one request at a time."""
import ctypes
import mmap
import struct

libc = ctypes.CDLL(None)
READ, SPLICE = 22, 30
BY_WORKER = 16


class Ring:
    def __init__(self) -> None:
        params = ctypes.create_string_buffer(120)
        self.ring, self.sent = libc.syscall(425, 1, params), 0
        assert self.ring >= 0, "this kernel refuses io_uring"
        self.sq, self.cq = struct.unpack_from("7I", params, 40), struct.unpack_from("6I", params, 80)
        self.rings = mmap.mmap(self.ring, max(self.sq[6] + 4, self.cq[5] + 32))
        self.entry = mmap.mmap(self.ring, 64, offset=0x10000000)

    def register(self, file: int) -> None:
        assert libc.syscall(427, self.ring, 2, struct.pack("i", file), 1) == 0

    def run(self, operation: int, file: int, offset: int, address: int, length: int, flags: int, source: int = 0) -> int:
        self.entry[:48] = struct.pack("=BBHiqQIIQHHi", operation, BY_WORKER, 0, file, offset, address, length, flags, 0, 0, 0, source)
        self.sent += 1
        struct.pack_into("I", self.rings, self.sq[1], self.sent)
        libc.syscall(426, self.ring, 1, 0, 0, 0, 0)
        while struct.unpack_from("I", self.rings, self.cq[1])[0] != self.sent:
            libc.syscall(426, self.ring, 0, 1, 1, 0, 0)
        result: int = struct.unpack_from("i", self.rings, self.cq[5] + (self.sent - 1) % 2 * 16 + 8)[0]
        struct.pack_into("I", self.rings, self.cq[0], self.sent)
        return result

    def read(self, file: int, length: int) -> bytes:
        buffer = ctypes.create_string_buffer(length)
        count = self.run(READ, file, 0, ctypes.addressof(buffer), length, 0)
        assert count >= 0, count
        return buffer.raw[:count]

    def splice(self, source: int, pipe: int, length: int, is_registered: bool) -> int:
        return self.run(SPLICE, pipe, -1, 0, length, is_registered << 31, source)
