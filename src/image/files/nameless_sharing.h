// A file with no name left travels as the process's own. These find the signs that it is not.
#pragma once

#include <map>
#include <set>

#include "base/loss.h"
#include "image/files/file.h"

namespace ferry::image {

// A process on another host may have the same file of a file server in use. Only its inode number
// is the same there, so hosts ask each other about that, in a form that is no path. Gives the paths
// of such files by that form.
std::map<std::string, std::string> nameless_network_files(const std::vector<File>& files);

// All files on file servers that the process or its descendants have open or mapped, in that form.
// No file server is asked.
std::set<std::string> network_inodes_in_use(int pid);

// An error if it has a shared mapping of a removed file that may live on under another name. That
// can take a search. A file without a name gets none again, so `nameless` collects those files, and
// spares the freeze the search.
Result<> check_nameless_mappings(int pid, const std::vector<File>& files, std::set<Inode>& nameless,
                                 const AcceptedLosses& accepted);

}  // namespace ferry::image
