//! Any bytes, as a message, a command or some entries.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| hawser_sim::hostile::fuzz_decoders(bytes));
