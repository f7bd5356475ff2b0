# The proximal term is applied by the optimizer's step

## Problem

`add_proximal_gradient` added the term to `.grad`, which the app, a scaler and the optimizer all change. Five bugs followed. Their fixes
compared values to guess what had happened to a gradient, wrapped two methods of `GradScaler`, and used two private functions of autograd.
Two bugs remained: `p.grad = p.grad + g` counted the term once per batch, and Opacus dropped it, because it rebuilds `.grad` in its step.

## Options

| Option | Result |
|---|---|
| A tensor subclass that marks the results of arithmetic | [Built and undone](bugs/assigned-gradient-repeats-proximal-term.md): it broke compiled updates and clipping |
| A term in the loss | Not built. Opacus sums per-example gradients of layers, and so ignores it. Accumulation repeats it. |
| Add it to `.grad` in a hook before the step | Not built. It would keep the term inside Adam's moments. But a closure, or a wrapping optimizer, still rebuilds `.grad` after that hook. |
| **Subtract `lr × proximal_mu × (parameter − base)` in a hook after the step** | Chosen |

A call stores the difference, and replaces one that no step has used. The first step that ends and has the parameter applies it. So the
count of calls, and all that happens to `.grad`, cannot matter. The module has 60 lines instead of 185, and uses the public step hook and
the `found_inf` attribute by which `GradScaler` tells a fused optimizer to skip.

With weight 3, base 1, `proximal_mu` 0.5, rate 0.1 and no data gradient, one step gave the expected 2.9 with Opacus 1.6.0 (also after
two virtual steps), with Accelerate over three accumulated batches, and with a compiled step.

## What changes

- Plain SGD takes the same step as before. With momentum or Adam the term is now decoupled, as AdamW's decay is. It is weaker there, since Adam's rates are low.
  The term [has never gained accuracy](drift.md), and the weights assume that each step keeps `1 − rate × proximal_mu` of the earlier ones, which now holds for every optimizer.
- Clipping no longer includes the term, and of two calls with different `proximal_mu`, the last one counts. The tests that read `.grad` now read the parameter after a step.
- A loop that updates its parameters without a `torch.optim.Optimizer` has no rate that the SDK could read. `create_result` raises an error that says so.
- A bfloat16 parameter rounds the subtraction by itself, and so loses a term under half of its last bit.

The Keras adapter has no proximal function. The Hugging Face example calls this one, and `DriftCorrection` takes the step itself, so neither had a bug of its own.
