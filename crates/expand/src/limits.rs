//! What bounds memory and time. Changing one of these changes the base, and so needs a new [`FORM`](crate::FORM).

/// How deep streams may lie in one another.
pub const DEPTH: usize = 6;

/// The most that is unpacked in one piece. A longer stream goes piece by piece, and is not searched for others.
pub const TEXT_BYTES: usize = 32 << 20;

/// How far ahead the file is read. A stream must end within this to be unpacked in one piece.
pub const AHEAD_BYTES: usize = 16 << 20;

/// The largest container that is put in order, for which it is held in memory.
pub const WHOLE_BYTES: usize = 256 << 20;

/// How many bytes may be unpacked for each that was read, with failed attempts.
pub const EXPANSION: u64 = 64;

/// How many more may be unpacked in any file.
pub const FREE_BYTES: u64 = 32 << 20;

/// How many earlier places may be tried for each byte of text, on average, in predicting a writer's copies.
pub const TRIES: usize = 256;

/// The longest side of a JPEG that is recoded, in pixels. Each takes up to six bytes of memory.
pub const PICTURE_SIDE: u32 = 8192;

/// The most streams of an old version that are remembered.
pub const STREAMS: usize = 1 << 20;
