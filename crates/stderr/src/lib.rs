//! What commands say on stderr.

/// Takes the place of the standard macro, which panics if stderr is closed or its disk is full.
/// A command must finish its work all the same, and end with its own exit code.
#[macro_export]
macro_rules! eprintln {
    ($($words:tt)*) => {{
        use ::std::io::Write as _;
        let _ = ::std::writeln!(::std::io::stderr(), $($words)*);
    }};
}
