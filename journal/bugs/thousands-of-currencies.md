# Thousands of currencies held up a lane, and filled a node

**Who found it.** The trial of [one line for all audits](one-line-for-all-audits.md), and a reading. Both were known issues.

| how it showed | cause | fix |
|---|---|---|
| A page of an audit took time by the square of its currencies. | Each new currency was inserted into a sorted list. | They are sorted once. |
| A node grew by 509 MiB beside a line of audits. | Each kept the totals of its scan, and was charged only when its turn came. | It is charged before it waits. |

**The tests** are `a_page_of_totals_is_not_slow…` and `the_totals_of_audits_that_wait_in_line…`.

**The cost.** Audits that share a scan are each charged in full. With 17,576 currencies, a connection can have about 30 waiting before more are refused.
