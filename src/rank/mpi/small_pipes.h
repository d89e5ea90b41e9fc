// While MPI starts, the pipes with which its event loops wake themselves get the smallest size.
// Open MPI makes two in each rank. At the usual size they would use up fs.pipe-user-pages-soft on a
// full node, and a destination that is at that limit cannot make a pipe of that size.
#pragma once

namespace ferry::rank::mpi {

// Affects the non-blocking pipes that this thread makes while the object lives.
class SmallPipes {
 public:
  SmallPipes();
  SmallPipes(const SmallPipes&) = delete;
  SmallPipes& operator=(const SmallPipes&) = delete;
  ~SmallPipes();
};

}  // namespace ferry::rank::mpi
