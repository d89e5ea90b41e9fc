#pragma once

namespace ferry::image {

// Revalidates each path that a search of these directories, separated by colons, will try
// for the name. A name with a slash is not searched for.
void before_search(const char* name, const char* directories);
void before_exec(const char* path);

}  // namespace ferry::image
