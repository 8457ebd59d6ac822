#!/usr/bin/env bash
# Stores a killed job of the importable epochfence: create_archive.sh OUTPUT.tar.xz
# The archives of 0.1.0, 0.2.0 and 0.3.0 were written by commits 6148bb5, 3c83804 and 1c7522d.
# Add an archive per release; replace none.
#
# Three groups of two ranks. Group 2 leaves after step 3, step 5 is exported, which checkpoints it,
# and all processes are killed after step 9.
# An OUTPUT named torch-* has groups of one rank that run torch_member.py with portable kernels.
# One named sparse-* or diloco-* does the same with sparse_member.py or diloco_member.py.
set -euo pipefail
output=$(realpath "$1")
member=$(dirname "$(realpath "$0")")/member.py
group_size=2
if [[ $(basename "$output") =~ ^(torch|sparse|diloco)- ]]; then
    member=$(dirname "$member")/${BASH_REMATCH[1]}_member.py
    group_size=1
    export ATEN_CPU_CAPABILITY=default MKL_CBWR=COMPATIBLE OMP_NUM_THREADS=1
fi
directory=$(mktemp -d)
cd "$directory"

wait_for_text() { timeout 60 sh -c 'until grep -qs "$0" "$1"; do sleep 0.05; done' "$1" "$2"; }

python -m epochfence run --groups 3 --group-size $group_size \
    --data-dir data --history-dir history -- \
    sh -c 'exec python "$0" $((EPOCHFENCE_GROUP == 2 ? 3 : 100)) 5 9' "$member" 2>log &
launcher=$!
trap 'kill -KILL $launcher 2>/dev/null || true' EXIT
wait_for_text '"index": 5' events.jsonl
quorum=$(sed -n 's/.*listening on //p' log)
python -m epochfence export --quorum "$quorum" --output export
sleep 1
touch continue-5
wait_for_text '"index": 9' events.jsonl
sleep 1
kill -KILL $launcher
sleep 2
tar --create --xz --sort=name --owner=0 --group=0 --numeric-owner --mtime=@0 \
    --file "$output" data export history events.jsonl
rm -r "$directory"
