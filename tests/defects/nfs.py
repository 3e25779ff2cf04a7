"""An NFSv4 client, on libnfs, for stories. Each is one user's workstation."""

import ctypes
import os

LIBRARY = ctypes.CDLL("libnfs.so.13")
LIBRARY.nfs_init_context.restype = ctypes.c_void_p


class Workstation:
    def __init__(self, server, export, uid):
        self.context = ctypes.c_void_p(LIBRARY.nfs_init_context())
        LIBRARY.nfs_set_version(self.context, 4)
        LIBRARY.nfs4_set_client_name(self.context, f"workstation-{uid}".encode())
        LIBRARY.nfs_set_uid(self.context, uid)
        LIBRARY.nfs_set_gid(self.context, 7000)
        self.call("mount", server, export)

    def call(self, name, *args):
        outcome = getattr(LIBRARY, f"nfs_{name}")(self.context, *(it.encode() if isinstance(it, str) else it for it in args))
        if outcome < 0:
            raise OSError(-outcome, f"{name}: {os.strerror(-outcome)}")
        return outcome

    def open(self, path, flags=os.O_RDONLY):
        file = ctypes.c_void_p()
        self.call("open2", path, flags, 0o664, ctypes.byref(file))
        return file

    def read(self, path):
        file, buffer = self.open(path), ctypes.create_string_buffer(1 << 16)
        length = self.call("read", file, ctypes.c_uint64(len(buffer)), buffer)
        self.call("close", file)
        return buffer.raw[:length].decode()

    def save(self, path, text, flags=os.O_TRUNC):
        file = self.open(path, os.O_WRONLY | flags)
        self.call("write", file, ctypes.c_uint64(len(text)), text)
        self.call("close", file)
