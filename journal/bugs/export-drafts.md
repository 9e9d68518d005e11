# An export left hidden files of payments, and widened a mode

**Who found it.** An outside check of 0.5.0.

**How it showed.** A signal left `.meridian-export-*` behind. A file of mode 0600 was 0644 after the next export.

**The cause.** The draft had a name from the start and relied on a destructor. It got the mode of a new file.

**The fix.** The draft has no name until it is complete (`O_TMPFILE`), and takes the old file's mode and owner. A link is followed. The webhook's cursor is written the same way, and so is the file of `token create --out`, which is always 0600.
A cluster file or a secret keeps a mode that is narrower than its usual one. Their drafts are private and last for one sync, and those of seals have a fixed name that the next run clears.

**The tests.** In `checkers/integrations/test_finance.py`: `test_an_export_keeps_the_old_files_mode…`. In `crates/cluster`: `a_file_that_is_written_again…` and `a_tokens_draft_has_no_name…`.

**The cost.** One library. A file system without `O_TMPFILE`, such as NFS, still gets a hidden draft.
