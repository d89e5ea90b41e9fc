// The kernel does not drop a cached page that a process has mapped. At the destination, such a page
// of a file on a file server may be older than what the arriving process has written or read.
#pragma once

#include "base/loss.h"
#include "image/files/file.h"

namespace ferry::image {

// An error if this host keeps a page that differs from the server's, of a file that the process
// `pid` holds or has written. Only a file that has changed since `started`, a Unix time, can have
// one. Call this after revalidate_paths(), when the process's notes have arrived.
Result<> check_no_old_pages(int pid, const std::vector<File>& files, Duration started,
                            const AcceptedLosses& accepted);

}  // namespace ferry::image
