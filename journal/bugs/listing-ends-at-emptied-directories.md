# A bucket's listing omitted objects after a large deletion

Status: fixed

An independent tester (a model) twice saw SeaweedFS list too few objects, and another could not repeat it in 111 listings. It repeats in every run once a page of 1,000
entries has emptied directories and objects follow it: 74 of 325 objects were absent for 10.6 s, and in another layout all 50. `backup expire` would have left private
sums, and exited with 0.

**Cause.** SeaweedFS counts the emptied directories against the page, and then reports the listing as complete.

**Fix.** Its listing of one level was complete in every run. Each directory that it names and that the recursive listing lacks, and the last listed one, is listed
separately. Continuing after the last key was tried first: it found the 74, but none of the 50.

**Cost and limits.** A listing takes about twice as many requests.

**Test.** `test_listing_is_complete_after_a_deletion_that_empties_a_page_of_directories` in `tests/integration/storage/test_objects.py`.
