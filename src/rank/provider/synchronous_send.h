// MPICH and Intel MPI end a synchronous send when an acknowledgement with its envelope comes, so of
// two such sends the first ends first, whichever was received. The provider therefore holds the
// message back until a receive has taken it, and lets that count as the acknowledgement.
//
// libfabric has no flag for such a send. It shows by the receive that the library posts just
// before: that has no room, ignores no bit, and differs from the send only in the tag's top bits.
#pragma once

#include <memory>

#include "rank/endpoint.h"

namespace ferry::rank::provider {

class SynchronousSend {
 public:
  // Call this for each receive. Returns the buffer to post.
  static MutableByteView note_receive(const Pattern& pattern, MutableByteView buffer,
                                      void* context) {
    if (!buffer.empty() || pattern.ignored_tag_bits != 0) return buffer;
    last_receive = {pattern, context};
    return {&mark, 0};
  }

  // Call this for each send. If it returns true, start() must follow.
  static bool take_over(const Label& label) {
    return last_receive.context != nullptr && try_to_withdraw_receive(label);
  }
  static void start(Label label, ByteView message, bool needs_copy, void* context);

  static bool is_withdrawal(const Completion& completion) {
    return completion.kind == Completion::Kind::cancelled && completion.buffer.data() == &mark;
  }
  // The send that the completion ends, or null.
  static std::unique_ptr<SynchronousSend> ended_by(const Completion& completion);

  Label acknowledgement;
  void* acknowledgement_context = nullptr;
  void* send_context = nullptr;  // null if the library wants no completion
  Bytes copy;

 private:
  struct Receive {
    Pattern pattern;
    void* context;
  };
  static bool try_to_withdraw_receive(const Label& label);

  static inline std::byte mark;
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Receive last_receive{};
};

}  // namespace ferry::rank::provider
