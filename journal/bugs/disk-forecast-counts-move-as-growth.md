# The disk forecast counts a move to another file system as growth

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading.
- **Symptom:** After its data directory was copied to a fuller file system, an idle replica reported a growth of 69 GB a day.
- **Cause:** The file `disk-usage` moved with the directory, and its samples stayed in the estimate for a week.
- **Fix:** The file names its file system by `f_fsid`, and counts as empty on another. The same run then reported no growth.
- **Cost:** The history also starts again if that ID changes, as it can with a device number. 0.3.0 had no such file.
- **Test:** `move_to_a_fuller_file_system_is_no_growth` in the replica's `runtime/disk_usage.rs`.
