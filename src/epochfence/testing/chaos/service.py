"""Runs the command line with an agent: `python -m epochfence.testing.chaos.service serve ...`."""

import runpy

from epochfence.testing.chaos.agent import Agent

if __name__ == "__main__":
    if agent := Agent.create_from_environment():
        agent.patch_sqlite()
    runpy.run_module("epochfence", run_name="__main__")
