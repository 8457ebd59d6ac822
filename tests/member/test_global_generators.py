"""The library's threads leave the program's random generators alone."""

import random

from jobs.trainer import Trainer


class SeededTrainer(Trainer):
    def run(self):
        random.seed(0)
        super().run()

    def describe_state(self):
        is_unused = random.getstate() == random.Random(0).getstate()
        return {**super().describe_state(), "is_generator_unused": is_unused}


def test_reconnections_and_heals_do_not_draw_from_the_global_generator(start_job):
    job = start_job(SeededTrainer, padding_bytes=1 << 20)
    job.restart(*job.services)
    job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps()
    job.remove_group(2)
    job.start_slow_heal(2, copy_seconds=0.1)
    job.wait_for_groups(job.all_groups)
    job.wait_for_more_steps()
    assert {event.is_generator_unused for event in job.get_events("saved")} == {True}
