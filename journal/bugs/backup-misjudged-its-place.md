# Four smaller faults around the backup

An independent reading found them. The fixes cost a listing one more request for each series, and the writer a second read of each audited segment.

| how it showed | cause | fix | test |
|---|---|---|---|
| A write-off during the minute's audit made a sound minute of the old series `Mixed` for good. | The writer could not ask the cluster for its losses, and took that for none. | The note stands only until the cluster answers. A note that the store fails to take is sent again. | `a_write_off_that_is_learnt_of_late…` |
| A series that lacked a hold or freeze still restored the times before the audit that found it. | It was ended at that audit. | It is ended at the last good one. | `a_series_that_misses_a_freeze…` |
| A backup at the top of a disk could not be listed. | The listing entered `lost+found`, which only root may. | It enters only the folders of series. | `a_folder_that_cannot_be_walked…` |
| The console said "All is well" beside a backup that had failed or stopped. | Its verdict left the backup out. | It warns of one that fails, or is over 5 minutes behind. | `the_console_shows_whether_there_is_a_backup` |
