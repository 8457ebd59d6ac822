"""A noisy program needs one restart for the warm-up check, also if its job is rolled back."""

import threading
import time
from contextlib import suppress

from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import wait_for_result
from member.test_warmup_check import ScaledTrainer

from epochfence.errors import EpochfenceError
from epochfence.protocol.service_messages import RollBackJob
from epochfence.transport.client import send_command


@parametrize_trigger("first_noisy_step", 1, 2, "only a new process stores its first result")
def test_noisy_program_restarts_once_in_a_job_with_a_rollback(create_job, first_noisy_step):
    def restart_until(is_done):
        def check_member():
            if not member.is_running:
                job.start(member)
                member.is_exit_expected = True
            return is_done()

        wait_for_result(check_member)

    def request_rollback():
        with suppress(OSError, EpochfenceError):
            send_command(job.addresses, job.token, RollBackJob(status.job_id, step, (0, 0)), 60)

    options = {"checkpoint_interval": 8, "retained_checkpoints": 64}
    attributes = {"source": "noise", "first_scaled_step": first_noisy_step}
    job = create_job(ScaledTrainer, group_count=1, service_options=options, **attributes)
    job.start(*job.services)
    (member,) = job.get_all_members()
    restart_until(lambda: job.get_events("compute", is_warmup=False))
    status = job.wait_until(lambda status: len(status.retained_checkpoints) > 2)
    step, start_time = status.retained_checkpoints[1].step, time.time()
    threading.Thread(target=request_rollback, daemon=True).start()
    restart_until(lambda: job.get_events("compute", start_time, index=step + 4, is_warmup=False))
    restart_count = member.read_log().count("errors.RestartRequiredError")
    check_promise(restart_count == 1, restart_count)
