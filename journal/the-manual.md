# Shortening the manual
