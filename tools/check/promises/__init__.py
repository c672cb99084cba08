"""The audit: real nodes fail under load, and the record is held against PROMISES.md."""
