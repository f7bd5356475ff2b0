"""Write the initial model of y = slope * x + intercept to line.safetensors."""

import numpy as np
from safetensors.numpy import save_file

model = {"slope": np.array(0, np.float32), "intercept": np.array(0, np.float32)}
save_file(model, "line.safetensors")
