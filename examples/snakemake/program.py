"""Finds thresh: on the path, or else where the variable THRESH says."""

import os
import shutil

THRESH = "thresh" if shutil.which("thresh") else os.environ.get("THRESH", "thresh")
