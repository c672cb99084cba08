"""The jobs that test_applications.py gives to Celery's and RQ's workers."""

import os
import time
from pathlib import Path

from celery import Celery

URL = os.environ.get("NEAP_URL")
app = Celery("applications", broker=URL, backend=URL)


def square(number):
    return number * number


square_task = app.task(square)


def note(folder, number):
    """Leaves a file of that name, and ends once the folder has one called "go"."""
    Path(folder, str(number)).touch()
    while not Path(folder, "go").exists():
        time.sleep(0.05)


note_task = app.task(note, acks_late=True, ignore_result=True)
