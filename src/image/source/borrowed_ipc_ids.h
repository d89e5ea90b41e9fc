// The id of a System V object is only a number until it is used. So code that uses ids of one kind
// may have any that the node has, from a file or its environment.
#pragma once

#include <string>

namespace ferry::image {

// Names an object of the node that the process has such code for, and may use. Empty if none.
std::string find_object_for_borrowed_id(int pid);

}  // namespace ferry::image
