//! Anybody can name a file, and another site can send any text. Neither may drive the reader's terminal,
//! so all that is printed or logged passes through here.

use std::fmt::{Display, Write as _};
use std::io::{self, IsTerminal, Write};

const HINT: &str = "\nhint: ";

/// `text` on one line, with control characters spelt as `\u001b`. In JSON that means the character itself,
/// so scripts still get the real name.
pub(crate) fn plain(text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    for letter in text.chars() {
        let reorders = matches!(letter, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if letter.is_control() || reorders {
            let _ = write!(plain, "\\u{:04x}", u32::from(letter));
        } else {
            plain.push(letter);
        }
    }
    plain
}

/// Lets no control character through but the newline. A name may hold that too, so give names to [`plain`] first.
pub(crate) struct Escaping<W>(pub(crate) W);

impl<W: Write> Write for Escaping<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let lines = Vec::from_iter(String::from_utf8_lossy(bytes).split('\n').map(plain));
        self.0.write_all(lines.join("\n").as_bytes()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Goes on when its reader has gone, so that `hawser verify | head` still comes to its verdict.
struct Report<W>(W);

impl<W: Write> Write for Report<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        unless_unread(self.0.write_all(bytes)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        unless_unread(self.0.flush())
    }
}

pub(crate) fn unless_unread(written: io::Result<()>) -> io::Result<()> {
    written.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// Standard output, for text.
pub(crate) fn stdout() -> impl Write {
    Escaping(Report(io::stdout().lock()))
}

/// As `eprintln!`, but escaped.
macro_rules! say {
    ($($text:tt)*) => { $crate::escape::say_line(format_args!($($text)*)) };
}
pub(crate) use say;

pub(crate) fn say_line(text: impl Display) {
    let text = text.to_string();
    let text = if text.contains('\n') { without_newlines_of(&given_names(), text) } else { text };
    let _ = writeln!(Escaping(io::stderr().lock()), "{text}");
}

/// An error is one line and its hints, so any other newline has come with a name.
pub(crate) fn say_error(error: impl Display) {
    say!("error: {}", Vec::from_iter(error.to_string().split(HINT).map(plain)).join(HINT));
}

/// For an error that quotes a file, or a program's output. Its further lines are indented, so that none passes for a hint.
pub(crate) fn say_quoting_error(error: impl Display) {
    let text = without_newlines_of(&given_names(), error.to_string());
    let _ = writeln!(Escaping(io::stderr().lock()), "error: {}", text.trim_end().replace('\n', "\n    "));
}

/// All that a message may repeat of what the command was given: as it is, and as the path that it leads to.
fn given_names() -> Vec<String> {
    let places = ["HAWSER_DATA", "HAWSER_LAB"].into_iter().filter_map(std::env::var_os);
    let given = std::env::args_os().chain(places).chain([".".into()]);
    let spellings = given.flat_map(|it| std::fs::canonicalize(&it).into_iter().chain([it.into()]));
    spellings.map(|it| it.to_string_lossy().into_owned()).collect()
}

/// A message may have only a part of an argument, so a newline is known by what follows it.
fn without_newlines_of(names: &[String], text: String) -> String {
    let lines = names.iter().flat_map(|name| name.split('\n').skip(1));
    let beginnings = lines.filter_map(|line| line.split(['/', '=']).next());
    beginnings.fold(text, |text, it| text.replace(&format!("\n{it}"), &(plain("\n") + it)))
}

/// On a terminal, shows `line` in place of the last one. An empty one clears it.
pub(crate) fn progress(line: &str) {
    if io::stderr().is_terminal() {
        let _ = write!(io::stderr(), "\r\x1b[K{}\r", plain(line));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_could_mislead_is_spelt_out_and_json_keeps_its_meaning() {
        let name = "Å 船\x1b[2J\u{9b}\u{202e}\x7f\n";
        assert_eq!(plain(name), r"Å 船\u001b[2J\u009b\u202e\u007f\u000a");
        let mut json = Escaping(Vec::new());
        writeln!(json, "{}", serde_json::to_string_pretty(&[name]).unwrap()).unwrap();
        assert_eq!(serde_json::from_slice::<[String; 1]>(&json.0).unwrap(), [name]);
        assert!(!String::from_utf8(json.0).unwrap().contains(['\u{9b}', '\u{202e}', '\x7f']));
    }
}
