// Whether the job of a script of `ferry sbatch` is still one allocation. Its first launch decides
// that, once, and a note tells the later ones.
#pragma once

#include <functional>

#include "base/fd.h"

namespace ferry::cli {

enum class Shape : std::uint8_t {
  undecided,
  whole,      // for good. So is a job that `ferry sbatch` has not submitted
  splitting,  // the job may have shrunk, and the nodes have not all come again
  split,
};

// Unless the shape is decided, it does not change while this exists.
class ShapeNote {
 public:
  // Waits for a decision that is under way. If the job is split, this process's variables then say
  // so, as allocation_of_ferry_sbatch() needs it.
  static Result<ShapeNote> open();

  // For the process that has got the lock from one that has opened the note.
  static Result<ShapeNote> read(Fd lock);

  Shape shape() const { return shape_; }
  bool is_undecided() const { return shape_ == Shape::undecided; }
  bool has_waited_in_vain() const { return has_waited_in_vain_; }  // before a requeue
  int lock() const { return lock_.get(); }

  Result<> write(Shape shape, const std::string& terms = {});
  void keep_whole(std::string_view reason);  // unless it is decided, and says so

 private:
  ShapeNote() = default;

  Fd lock_;
  Shape shape_ = Shape::whole;
  bool has_waited_in_vain_ = false;
};

// An MPI's launcher discards the standard error of its srun, so this may write to the job's file.
void say_to_script(std::string_view text);
Fd open_errors_of_script(const std::string& path);

// Before a launch is planned. Gives undecided, whole or split, and decides nothing.
Shape learn_shape();

// For a job that is split. Of launches side by side, only one starts it.
Result<> restart_tender_unless(const std::function<bool()>& lives);

// Decides the shape, and starts the process that keeps the roles' machines. With a node for the
// script alone, the variables say already that the job is split.
Shape decide_shape();

}  // namespace ferry::cli
