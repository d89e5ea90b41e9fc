// A long message travels as a head, which is matched like any message, and then in pieces. So data
// that is not contiguous is packed and unpacked a piece at a time, at either end.
#pragma once

#include <functional>

#include "rank/mpi/open_mpi_4/data.h"
#include "rank/mpi/open_mpi_4/envelope.h"

namespace ferry::rank::mpi::open_mpi_4 {

// In small pieces the sender packs while the receiver unpacks, and both stay in their caches.
inline bool travels_in_pieces(const Data& data) {
  return data.bytes() > 2 * small_piece_bytes &&
         (data.bytes() > 2 * large_piece_bytes || !data.contiguous());
}

// Gives the label a receipt number and its count of pieces. Returns false, and changes nothing, if
// the message must travel whole after all: it has too many pieces, or no number is free.
bool plan_pieces(Label& label, std::size_t bytes);

// Each of these calls `on_end` once, in whichever thread makes progress.
void send_in_pieces(const Label& label, const Data& data, std::function<void()> on_end);
// The head has arrived, in the data's own place if that is contiguous.
void receive_pieces(const Completion& head, const Data& data, std::function<void()> on_end);

void discard_pieces(const Label& label);

}  // namespace ferry::rank::mpi::open_mpi_4
