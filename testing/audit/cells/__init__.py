"""The check across cells: detections, end times, moves and proxied vehicles."""
