"""A member that opens one Replica for each list of final steps, and works after each loop."""

import json
import os
import sys
import time

import numpy as np
from program import apply_update, has_flag, record_event

from epochfence import Replica


def wait_for_flag_removal(name):
    while has_flag(name):
        time.sleep(0.01)


def record_saved_step(saved):
    record_event("saved", index=saved.index)


def apply_scaled_update(state, gradients, step_index):
    state["weights"] -= 0.5 * gradients["weights"]


def apply_first_stage_update(state, gradients, step_index):
    if step_index > json.loads(sys.argv[1])[0][-1]:
        raise KeyError("a gradient of the first stage")
    apply_update(state, gradients, step_index)


def get_stage_name(stages, stage_index):
    if os.path.exists("name-commands"):
        return f"until-{stages[stage_index][-1]}"
    if len(stages) == 1 or os.path.exists("omit-names"):
        return None
    return "stage-0" if os.path.exists("share-name") else f"stage-{stage_index}"


def train_stages(stages):
    state = {"weights": np.zeros(16, np.float32)}
    record_event("started", stages=stages)
    for stage_index in range(int(os.path.exists("skip-first-stage")), len(stages)):
        final_steps = stages[stage_index]
        wait_for_flag_removal(f"hold-open-{final_steps[-1] if final_steps else None}")
        wait_for_flag_removal(f"hold-rank-{os.environ['EPOCHFENCE_RANK']}-open")
        is_changed = final_steps is not stages[0] and os.path.exists("change-update")
        is_changed |= os.path.exists("change-all-updates")
        update = apply_scaled_update if is_changed else apply_update
        if final_steps is stages[0] and os.path.exists("raise-in-replay"):
            update = apply_first_stage_update
        stage = get_stage_name(stages, stage_index)
        with Replica(state, update, on_saved=record_saved_step, stage=stage) as replica:
            record_event("opened", final_steps=final_steps)
            for final_step in final_steps:
                wait_for_flag_removal(f"hold-loop-{final_step}")
                for step in replica.iter_steps(final_step):
                    record_event("computing", index=step.index, stage=stage_index)
                    wait_for_flag_removal(f"hold-gradient-{step.index}")
                    if has_flag(f"break-stage-{stage_index}-at-{step.index}"):
                        break
                    if has_flag("stop"):
                        replica.request_stop()
                    time.sleep(0.02)
                    replica.submit_gradients({"weights": np.ones(16, np.float32)})
                if has_flag(f"stop-after-loop-{final_step}"):
                    replica.request_stop()
                if has_flag("raise-after-loop"):
                    raise OSError("cannot save the model")
                if has_flag("exit-after-loop"):
                    sys.exit("cannot save the model")
                with replica.use_saved_state() as index:
                    job_id = replica.job_id
                    record_event("loop_ended", final_step=final_step, index=index, job_id=job_id)
                    wait_for_flag_removal(f"hold-step-{final_step}")
                    record_event("evaluated", final_step=final_step)
            wait_for_flag_removal(f"hold-rank-{os.environ['EPOCHFENCE_RANK']}-close")
        record_event("closed")
        if os.path.exists("reset-weights"):
            state["weights"][:] = 100
    if has_flag("exit-after-close"):
        sys.exit("cannot save the model")
    wait_for_flag_removal("hold-exit")
    wait_for_flag_removal(f"hold-rank-{os.environ['EPOCHFENCE_RANK']}-exit")
    record_event("completed", stages=stages)


if __name__ == "__main__":
    train_stages(json.loads(sys.argv[1]))
