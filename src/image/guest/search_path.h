#pragma once

namespace ferry::image {

// Revalidates each path at which a search of these directories, separated by colons, may find the
// name. A name with a slash is not searched for.
void revalidate_search(const char* name, const char* directories);

}  // namespace ferry::image
