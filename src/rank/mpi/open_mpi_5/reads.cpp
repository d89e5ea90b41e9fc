#include "rank/mpi/open_mpi_5/reads.h"

#include <bit>

namespace ferry::rank::mpi::open_mpi_5 {
namespace {

class Answerer final : Listener {
 public:
  Answerer() { await_question(); }

 private:
  struct Unawaited final : Listener {};

  bool is_target() const override { return true; }

  void await_question() {
    endpoint_.receive(Lane::window, {.tag = question_tag},
                      std::as_writable_bytes(std::span(&question_, 1)), context());
  }

  // The memory stays unchanged until the reader reports that it has all the data. That report also
  // carries the acknowledgement.
  void handle(const Completion& completion) override {
    const ByteView memory(std::bit_cast<const std::byte*>(question_.address), question_.bytes);
    endpoint_.send(Lane::window, {completion.label.peer, question_.answer_tag}, memory,
                   static_cast<Listener*>(&unawaited_));
    await_question();
  }

  Endpoint& endpoint_ = Endpoint::instance();
  Question question_{};
  Unawaited unawaited_;
};

}  // namespace

void answer_reads() {
  static Answerer answerer;
}

}  // namespace ferry::rank::mpi::open_mpi_5
