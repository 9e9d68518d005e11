import time
import uuid

import meridian


def test_new_ids_differ_and_begin_with_the_time():
    before, made = time.time_ns() // 10**6, meridian.new_id()
    assert before <= made >> 80 <= time.time_ns() // 10**6
    assert uuid.UUID(int=made).version == 7 and made != meridian.new_id()
