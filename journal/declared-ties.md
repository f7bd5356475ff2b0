# A private job declares its ties

## Problem

Privacy noise separates the copies of a shared weight, and hides whether their deltas are equal. Format 5 guessed from names: it tied an embedding to any equal layer that is none.
So [other shared weights diverged](bugs/shared-layers-diverge.md), and an untied output layer that started equal was tied.

## Options

| Option | Why not |
|---|---|
| More name patterns | The file of a shared layer equals that of a deep copy, so no rule can be right for both. |
| Tie all equal tensors | `nn.TransformerEncoder` starts every layer as a deep copy. |
| A declaration by devices | It needs a protocol field, and devices could disagree. |
| **Refuse equal, nonconstant trained tensors until `tied_tensors` or `distinct_tensors` covers them** | Chosen. A file from `save_module` stores each weight once, and needs neither. |

A secure job without privacy no longer guesses either, because its sums show whether two tensors got equal deltas.

## Upgrade

The migration of a job has no model to read. So the first round of format 6 runs format 5's inference once, and the manifests carry the result as `inferred_ties`.
Tying whatever is equal at run time would need no field, but it would tie the deep copies of a job that is at version 0.
A later change of an upgraded job's roles is checked like a new job, and asks for the declaration.

The bug's test now declares its tie, and also checks the refusal. The fault test's private job declares the tie that it had before.
