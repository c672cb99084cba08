"""The jobs that test_applications.py gives to Celery's and RQ's workers."""

import os

from celery import Celery

URL = os.environ.get("NEAP_URL")
app = Celery("applications", broker=URL, backend=URL)


def square(number):
    return number * number


square_task = app.task(square)
