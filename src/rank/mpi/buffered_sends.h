// Room for buffered sends whose acknowledgements are late.
#pragma once

namespace ferry::rank::mpi {

// From now on, the library gets a larger buffer than the program attaches.
void enlarge_attached_buffers();

}  // namespace ferry::rank::mpi
