// Reads, writes and atomics, each as a question and an answer. Open MPI 5 has no one-sided calls
// without them, and Intel MPI reads even from a provider that does not offer it.
#pragma once

#include <atomic>

#include "rank/endpoint.h"

namespace ferry::rank::provider {

class RemoteMemory {
 public:
  struct Question {
    enum class Kind : std::uint64_t { read, write, add, swap, compare_and_swap };
    Kind kind = Kind::read;
    std::uint64_t key = 0;
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;  // 4 or 8 for an atomic
    std::uint64_t operand = 0;
    std::uint64_t expected = 0;
    std::uint64_t answer_bytes = 0;
    std::uint64_t answer_tag = 0;
  };

  RemoteMemory() { await_question(); }
  RemoteMemory(const RemoteMemory&) = delete;
  RemoteMemory& operator=(const RemoteMemory&) = delete;
  ~RemoteMemory();

  // False if it must be tried again later. The answer completes a receive with the caller's
  // context.
  bool ask(Rank peer, Question question, ByteView written, MutableByteView answer, void* context);
  static bool is_answer(const Label& label);
  static inline std::atomic<std::uint64_t> answers_received = 0;

  // Takes the completions whose context is this object. Only one is ever due.
  void serve(const Completion& completion);

 private:
  void await_question();

  Endpoint& endpoint_ = Endpoint::instance();
  Question question_;
  std::atomic<std::uint32_t> questions_asked_ = 0;
};

}  // namespace ferry::rank::provider
