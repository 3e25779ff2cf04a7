"""As much of an SMB 2 client as the scripts need: smbclient cannot keep such files open."""
import hmac, os, socket, struct
def wide(text): return text.encode('utf-16le')
class Client:
    def call(self, command, body, expect=0):
        header = struct.pack('<4sHHIHHIIQIIQ16x', b'\xfeSMB', 64, 1, 0, command, 8, 0, 0, self.count, 0, self.tree, self.login)
        self.count += 1
        self.link.sendall(struct.pack('>I', 64 + len(body)) + header + body)
        while True:
            reply = self.link.recv(int.from_bytes(self.link.recv(4, socket.MSG_WAITALL), 'big'), socket.MSG_WAITALL)
            status = int.from_bytes(reply[8:12], 'little')
            if status != 0x103: break
        assert status == expect, (command, hex(status))
        return reply
    def __init__(self, host):
        self.link, self.count, self.tree, self.login = socket.create_connection((host, 445)), 0, 0, 0
        self.call(0, struct.pack('<HHH2xI16s8xH', 36, 1, 1, 0, os.urandom(16), 0x210))
        setup = lambda blob, expect: self.call(1, struct.pack('<HBBIIHHQ', 25, 0, 1, 0, 0, 88, len(blob), 0) + blob, expect)
        reply = setup(b'NTLMSSP\0' + struct.pack('<II16x', 1, 0x880205), 0xc0000016)
        self.login, challenge = int.from_bytes(reply[40:48], 'little'), reply[reply.index(b'NTLMSSP'):]
        # The hash is that of the password "root".
        key = hmac.digest(bytes.fromhex('329153f560eb329c0e1deea55e88a1e9'), wide('ROOT'), 'md5')
        size, at = struct.unpack('<H2xI', challenge[40:48])
        blob = b'\1\1' + bytes(14) + os.urandom(8) + bytes(4) + challenge[at:at + size]
        fields, data = b'', b''
        for part in b'', hmac.digest(key, challenge[24:32] + blob, 'md5') + blob, b'', wide('root'), b'', b'':
            fields, data = fields + struct.pack('<HHI', len(part), len(part), 64 + len(data)), data + part
        setup(b'NTLMSSP\0\3\0\0\0' + fields + struct.pack('<I', 0x880205) + data, 0)
        self.connect(host)
    def connect(self, host):
        share = wide(f'\\\\{host}\\tree')
        self.tree = int.from_bytes(self.call(3, struct.pack('<HHHH', 9, 0, 72, len(share)) + share)[36:40], 'little')
    def open(self, name, access, options=0):
        return self.call(5, struct.pack('<HBBI16xIIIIIHH8x', 57, 0, 0, 2, access, 0, 7, 1, options, 120, len(wide(name))) + wide(name))[128:144]
    def read(self, file, count): return self.call(8, struct.pack('<HBBIQ16s17x', 49, 80, 0, count, 0, file))[80:]
    def write(self, file, data): self.call(9, struct.pack('<HHIQ16s16x', 49, 112, len(data), 0, file) + data)
    def set(self, file, kind, data): self.call(17, struct.pack('<HBBIHHI16s', 33, 1, kind, len(data), 96, 0, 0, file) + data)
    def rename(self, file, name): self.set(file, 10, struct.pack('<16xI', len(wide(name))) + wide(name) + bytes(4))
    def close(self, file): self.call(6, struct.pack('<H6x16s', 24, file))
READ, WRITE, DELETE, DELETE_ON_CLOSE = 0x120089, 0x120116, 0x10000, 0x1000
