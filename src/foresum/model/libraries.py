"""Libraries that Foresum never imports first, though a user's values may come from them."""

import sys
from typing import Any


def if_imported(name: str) -> Any:
    """Its module, or None. It waits for an import that another thread has begun."""
    return sys.modules.get(name) and __import__(name)
