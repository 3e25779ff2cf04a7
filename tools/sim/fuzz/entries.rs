//! Well-formed entries from a member that lies.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    hawser_sim::hostile::fuzz_entries(bytes);
});
