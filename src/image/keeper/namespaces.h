// The namespaces that keep a process's pid, clocks, host name and TMPDIR the same on every host.
#pragma once

#include "base/fd.h"
#include "image/keeper/orders.h"

namespace ferry::image::keeper {

// Makes the empty folder that all of a user's keepers mount their scratch folders on. The result
// holds a shared lock, which also keeps cleaners of /tmp away. The last to release it removes it.
Result<Fd> claim_mount_point(const std::string& path);
void release_mount_point(const std::string& path, Fd claim);

// The caller's next child is the init of new namespaces.
Result<> make_namespaces(const Identity& identity);

// In that child.
Result<> furnish_namespaces(const Identity& identity, const std::string& scratch_folder);

}  // namespace ferry::image::keeper
