"""Runs the main job on a fleet, and shows where its time goes. See docs/drill.md."""
