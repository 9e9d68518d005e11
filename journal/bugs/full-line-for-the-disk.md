# A full line for the disk refused questions that needed none

**Who found it.** A reading of the paths by which one token can stop another.

**How it showed.** Once 32,768 questions waited for a lane's disk, as in a flood of resends of old ids, the lane told every other question to come again. That included reads of the present.

**The cause.** `Paging::defers` looked at the length of the line before it asked the book, since asking also started the read.

**The fix.** With a full line it asks `Book::needs_disk`, which starts nothing, and refuses only those that do.

**The test.** `a_full_line_for_the_disk_keeps_out_no_read_of_the_present`.

**The cost.** A refused question now takes the same look at the page cache as any other.
