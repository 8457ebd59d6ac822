# The torchtitan integration

**Problem.** A trial subclass trained the debug Llama through a kill, but bypassed torchtitan's stateful loader, and
the routers' token counts were no state. The goal was torchtitan's own result at the same global batch.

## The release

| Version | On torch 2.13 for CPUs |
|---|---|
| 0.5.0 | The trainer and the models import, which suggested that it would work. Its Llama and DeepSeek recipes do not (`analyze_pipeline_activation_liveness`), and its pipeline step passes `finalize_gradients` and `loss_kwarg_mbs`, which torch 2.13 lacks. It requires CUDA wheels. |
| 0.4.0 | The trainer does not import. It targets torch 2.15, and requires CUDA wheels. |
| 0.3.0 | It imports triton, and requires `datasets` below 4.8, which would downgrade five packages of the tests. Its pipeline step passes `arg_mbs`, which torch 2.13 lacks. It was not run. |
| **0.2.2** | It installs six small packages and changes none. |

0.2.2 imports triton too, for one kernel that has a CPU version. A substitute module during the whole import failed twice, since torch's compiler found it.
The example now executes only that kernel's file with the substitute.

## Load balancing

torchtitan counts tokens in a non-persistent buffer. An optimizer hook all-reduces the counts, and moves each bias by the sign of the difference from their mean.

| Option | Assessment |
|---|---|
| Leave the counts alone | A replay has none, and the groups' biases diverge. |
| Update the bias in the loop, and average it | The mean of signs is not the sign of the sum. |
| A new hook with the same formula | It duplicates torchtitan's, and misses a `TrainSpec` with another one. |
| **Make the counts state with the reduction `sum`, and keep torchtitan's hook** | The biases equal torchtitan's bit for bit. |

The hook gets a `ParallelDims` without a loss mesh, and the ranks add their counts after each batch instead. The update thus has no collective.

With pipeline stages, the biases first differed by 0.0016, which is more than one update. torch infers a stage's shapes with an extra forward pass, which torchtitan counts. Each
group and each restart added one. The counts are now reset before a stage's first micro-batch, and the test's reference discards that pass too.

## Data and gradients

torchtitan splits a dataset by data-parallel rank, so each stateful stream is the loader of one rank of a larger job. Its `state_dict` is a pickle,
which a peer must not load, so the stream takes the state from the base class.

The pipeline's gradient in 0.2.2 is not divided by the token count. A division would be the better gradient, but changes when clipping applies, and so the
recipe. Each batch's gradient is multiplied by the step's batch count instead, so that the mean is torchtitan's sum.

In the tests, losses and gradient norms are within 10⁻⁶ of torchtitan's, and sampled weights within 2 × 10⁻⁷. They narrow the debug models, and fork
all ranks from one process, since the imports take 9 s of CPU time. At full width (`TORCHTITAN_FULL_WIDTH=1` for the test's program), both models had the same
bounds through a kill, except for gradient norms within 2 × 10⁻⁵, and DeepSeek's biases were equal.

DeepSeek with tensor parallelism first looked like a bug here, with a gradient norm 10⁻⁴ from the unsharded reference's. torchtitan's own tensor-parallel ranks end with
different biases, and each rank of the job equals the same rank of that run.

The token counts are state, so they are in exports, which `load_export` then refused for a plain model. `load_weights` declares them while it loads.
