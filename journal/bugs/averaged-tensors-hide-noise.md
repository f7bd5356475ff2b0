# Large averaged tensors hid noise from the density test

Status: fixed

An independent tester (a model) suspected it, and a developer (a model) reproduced it in plain and secure rounds. With as many averaged values as trained ones,
an update of Gaussian noise was counted.

Averaged values are scaled to about zero, so they lowered the density of noise from 0.80 to below the limit's floor of 0.65.

If they number over a tenth of the trained values, the density is now that of the trained tensors alone. A secure plan then has `has_trained_density`, which all three clients
implement. A scaled limit, [as for controls](secure-controls-hide-noise.md), would not do, because statistics can also raise an honest update's density.

Such a model costs one more pass over each update. A job that release 0.5.0 created keeps the old measure, because its stored limits would reject dense honest
updates. So does a secure job without `plan.exact`, because [installed apps](installed-apps-limit-secure-statistics.md) take part in it.

The test is `test_averaged_tensors_do_not_hide_noise`.
