//! Stock zlib, on bare deflate streams. It is linked statically, so its output is the same at every site.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_uint, c_void};
use std::ptr::null_mut;

use libz_sys as z;
use serde::{Deserialize, Serialize};

/// How much output one call makes room for.
const STEP: usize = 64 << 10;
const SIZE: c_int = size_of::<z::z_stream>() as c_int;

unsafe extern "C" fn allocate(_: *mut c_void, items: c_uint, size: c_uint) -> *mut c_void {
    // SAFETY: calloc accepts any sizes.
    unsafe { libc::calloc(items as usize, size as usize) }
}

unsafe extern "C" fn release(_: *mut c_void, address: *mut c_void) {
    // SAFETY: zlib frees only what `allocate` gave it, once.
    unsafe { libc::free(address) }
}

/// Boxed, since zlib's state points back at it.
fn new_stream() -> Box<z::z_stream> {
    Box::new(z::z_stream {
        next_in: null_mut(),
        avail_in: 0,
        total_in: 0,
        next_out: null_mut(),
        avail_out: 0,
        total_out: 0,
        msg: null_mut(),
        state: null_mut(),
        zalloc: allocate,
        zfree: release,
        opaque: null_mut(),
        data_type: 0,
        adler: 0,
        reserved: 0,
    })
}

type Code = unsafe extern "C" fn(z::z_streamp, c_int) -> c_int;

/// One call of `code`, which moves `input` on and appends at most [`STEP`] bytes. Also says whether it filled them.
fn step(
    stream: &mut z::z_stream,
    code: Code,
    flush: c_int,
    input: &mut &[u8],
    out: &mut Vec<u8>,
) -> (c_int, bool) {
    out.reserve(STEP);
    let offered = input.len().min(1 << 30);
    (stream.next_in, stream.avail_in) = (input.as_ptr().cast_mut(), offered as c_uint);
    (stream.next_out, stream.avail_out) = (out.spare_capacity_mut().as_mut_ptr().cast(), STEP as c_uint);
    // SAFETY: both buffers are as long as stated. zlib only reads the one, and fills what it takes of the other.
    let status = unsafe {
        let status = code(stream, flush);
        out.set_len(out.len() + STEP - stream.avail_out as usize);
        status
    };
    *input = &input[offered - stream.avail_in as usize..];
    (status, stream.avail_out == 0)
}

/// Why inflating stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    End,
    /// The input ran out, or the text passed its limit.
    More,
    Invalid,
}

pub struct Inflater(Box<z::z_stream>);

impl Inflater {
    pub fn new() -> Self {
        let mut stream = new_stream();
        // SAFETY: the stream is fresh.
        let status = unsafe { z::inflateInit2_(&mut *stream, -15, z::zlibVersion(), SIZE) };
        assert_eq!(status, z::Z_OK);
        Self(stream)
    }

    pub fn reset(&mut self) {
        // SAFETY: the stream was initialised.
        unsafe { z::inflateReset(&mut *self.0) };
    }

    /// Goes on after `history`, with the bits of `byte` that are not `skipped`.
    pub fn resume(&mut self, history: &[u8], byte: u8, skipped: u8) {
        let (length, skipped) = (history.len().min(super::WINDOW) as c_uint, c_int::from(skipped % 8));
        // SAFETY: the stream was initialised, and zlib copies no more than `history` has.
        unsafe {
            z::inflateSetDictionary(&mut *self.0, history.as_ptr(), length);
            z::inflatePrime(&mut *self.0, 8 - skipped, c_int::from(byte) >> skipped);
        }
    }

    /// Appends a little to `text`. If another block begins there, also says how many of the bits that were read are its.
    pub fn inflate_block(&mut self, input: &mut &[u8], text: &mut Vec<u8>) -> (Stop, Option<u8>) {
        let stop = match step(&mut self.0, z::inflate, z::Z_BLOCK, input, text).0 {
            z::Z_STREAM_END => Stop::End,
            z::Z_OK | z::Z_BUF_ERROR => Stop::More,
            _ => Stop::Invalid,
        };
        (stop, (self.0.data_type & !7 == 128).then_some(self.0.data_type as u8 & 7))
    }

    /// Appends to `text` until it is at least `limit` long.
    pub fn inflate(&mut self, input: &mut &[u8], text: &mut Vec<u8>, limit: usize) -> Stop {
        while text.len() < limit {
            match step(&mut self.0, z::inflate, z::Z_NO_FLUSH, input, text) {
                (z::Z_STREAM_END, _) => return Stop::End,
                (z::Z_OK, _) => {}
                (z::Z_BUF_ERROR, _) => break,
                _ => return Stop::Invalid,
            }
        }
        Stop::More
    }
}

impl Drop for Inflater {
    fn drop(&mut self) {
        // SAFETY: the stream was initialised.
        unsafe { z::inflateEnd(&mut *self.0) };
    }
}

/// What a program told zlib.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub level: u8,
    pub memory: u8,
    pub strategy: u8,
}

pub struct Deflater(Box<z::z_stream>);

impl Deflater {
    /// Nothing if zlib has no such settings.
    pub fn new(Settings { level, memory, strategy }: Settings) -> Option<Self> {
        let (mut stream, [level, memory, strategy]) =
            (new_stream(), [level, memory, strategy].map(c_int::from));
        // SAFETY: the stream is fresh, and zlib checks the settings.
        let status = unsafe {
            z::deflateInit2_(
                &mut *stream,
                level,
                z::Z_DEFLATED,
                -15,
                memory,
                strategy,
                z::zlibVersion(),
                SIZE,
            )
        };
        (status == z::Z_OK).then(|| Self(stream))
    }

    /// Appends what zlib has ready, which is all if this is the `last` of the text.
    pub fn deflate(&mut self, mut text: &[u8], last: bool, out: &mut Vec<u8>) {
        let flush = if last { z::Z_FINISH } else { z::Z_NO_FLUSH };
        while step(&mut self.0, z::deflate, flush, &mut text, out) == (z::Z_OK, true) {}
    }
}

impl Drop for Deflater {
    fn drop(&mut self) {
        // SAFETY: the stream was initialised.
        unsafe { z::deflateEnd(&mut *self.0) };
    }
}
