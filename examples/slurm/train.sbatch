#!/usr/bin/env bash
#SBATCH --job-name=epochfence
#SBATCH --nodes=9
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#
# Usage: sbatch examples/slurm/train.sbatch python examples/train_numpy.py --steps 2000
#
# One launcher runs on each node. By default, 4 groups of 2 ranks make one rank per node, so each
# group spans two nodes, and the ninth node is a spare. The first node's launcher also runs the
# quorum service, and the next two run standbys. Task T writes its output to slurm-JOB_ID-T.out.
set -euo pipefail

group_count=${GROUP_COUNT:-4}
group_size=${GROUP_SIZE:-2}
members_per_node=${MEMBERS_PER_NODE:-1}
port=${QUORUM_PORT:-29510}
# Submit again with the same DATA_DIRECTORY to resume. To resume on other nodes, it must be shared.
data_directory=${DATA_DIRECTORY:-$PWD/.epochfence/slurm-$SLURM_JOB_ID}
quorum=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n "1,3s/\$/:$port/p" | paste -sd,)

# A job resumes from its uploads only under its run id, so that must outlast SLURM_JOB_ID.
directory_digest=$(realpath -m "$data_directory" | sha256sum | cut -c1-16)
export EPOCHFENCE_RUN_ID=${EPOCHFENCE_RUN_ID:-slurm-$directory_digest}

# srun passes the environment to every node.
EPOCHFENCE_TOKEN=${EPOCHFENCE_TOKEN:-$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')}
export EPOCHFENCE_TOKEN
# `epochfence status --quorum HOST:PORT --token-file FILE` needs it.
mkdir -p "$data_directory"
(umask 077 && echo "$EPOCHFENCE_TOKEN" >"$data_directory/token")

# Neither a failed node nor a launcher that exits may end the other tasks. Output that passes
# through srun would block them once the first node is lost. Each task has its own directory.
# shellcheck disable=SC2016
exec srun --no-kill --kill-on-bad-exit=0 --wait=0 --input=none --output=slurm-%j-%t.out \
    sh -c 'exec epochfence run --data-dir "$0/machine-$SLURM_PROCID" "$@"' "$data_directory" \
    --pool --members-per-machine "$members_per_node" \
    --groups "$group_count" --group-size "$group_size" \
    --quorum "$quorum" --listen "${LISTEN_HOST:-0.0.0.0}:$port" \
    -- "$@"
