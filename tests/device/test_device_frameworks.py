"""On a device, each framework's job equals the plain one through aborts, a kill and a heal."""

import pytest
import torch
from device.emulated_device import build_library
from device.framework_job import DeviceJob
from frameworks import programs
from frameworks.test_faults import assert_equal_to_reference


@pytest.mark.timeout(600)
@pytest.mark.parametrize("framework", programs.PROGRAMS)
def test_job_with_faults_equals_the_framework(tmp_path, framework):
    if not torch.accelerator.is_available():
        build_library()
    job = DeviceJob(tmp_path, framework)
    job.run_with_faults()
    assert_equal_to_reference(job)
    assert {2, 3} == set(map(len, job.list_saved_batches()))
