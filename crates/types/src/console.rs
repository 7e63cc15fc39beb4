//! Lines on standard output and standard error. `println!` and `eprintln!` panic on a closed pipe or
//! a full disk, which would end a command between two of its effects.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

/// Like `println!`. A line that standard output refuses goes to standard error, and sets
/// [`get_output_error`]. After a reader such as `head` has closed the pipe, lines are dropped.
#[macro_export]
macro_rules! print_line {
    ($($argument:tt)*) => { $crate::console::write_output_line(format_args!($($argument)*)) };
}

/// Like `eprintln!`, but drops a line that standard error refuses.
#[macro_export]
macro_rules! print_diagnostic {
    ($($argument:tt)*) => { $crate::console::write_diagnostic(format_args!($($argument)*)) };
}

/// Implements [`print_line!`].
pub fn write_output_line(line: Arguments<'_>) {
    if let Err(error) = writeln!(io::stdout(), "{line}")
        && error.kind() != ErrorKind::BrokenPipe
    {
        write_diagnostic(line);
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

/// Implements [`print_diagnostic!`].
pub fn write_diagnostic(line: Arguments<'_>) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Returns why the first line of [`print_line!`] that failed did so.
pub fn get_output_error() -> Option<&'static io::Error> {
    OUTPUT_ERROR.get()
}
