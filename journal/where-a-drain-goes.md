# Where a drain's time goes
