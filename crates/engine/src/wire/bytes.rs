//! A reader and a writer for Borsh. The standard library's are not always inlined, and then each
//! field of each message costs two calls to copy a few bytes.

use std::io;

/// Bytes not yet decoded.
pub struct Source<'a>(pub &'a [u8]);

impl io::Read for Source<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into)
    }

    #[inline(always)]
    fn read_exact(&mut self, into: &mut [u8]) -> io::Result<()> {
        into.copy_from_slice(self.0.split_off(..into.len()).ok_or(io::ErrorKind::InvalidData)?);
        Ok(())
    }
}

pub struct Sink<'a>(pub &'a mut Vec<u8>);

impl io::Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
