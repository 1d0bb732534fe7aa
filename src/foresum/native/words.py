"""What any compiled function may call."""

from typing import Any

import numpy as np
import numpy.typing as npt


def word(data: npt.NDArray[np.uint8], at: Any) -> Any:
    """Eight bytes, least first, as a uint64. This compiles to one load."""
    value = np.uint64(0)
    for i in range(8):
        value |= np.uint64(data[np.uint64(at) + np.uint64(i)]) << np.uint64(8 * i)
    return value
