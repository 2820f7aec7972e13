#include "benchmarks/multihost/cost_inputs.hpp"

#include <random>

#include "benchmarks/scaled_grid.hpp"

namespace ras {
namespace {

constexpr NodeId controller{Role::controller, 0};

}  // namespace

GridModel generate_irregular_grid(std::uint32_t multiple) {
  GridModel model = sim::generate_grid(scale_rated_size(multiple), 1);
  std::mt19937 random(1);
  for (Feeder& feeder : model.feeders) {
    feeder.is_protected = random() % 100 < 8;
  }
  return model;
}

Authenticator make_authenticator(NodeId node) {
  const SecretKey master{1};
  const SecretKey secret = node == controller ? master : derive_node_secret(master, node);
  return {node, {1, {{1, secret, derive_public_key(derive_node_secret(master, controller))}}}};
}

SealedTable seal_table(TableImage image) {
  image.id.version = 1;
  std::vector<TableFragment> fragments = split_into_fragments(image);
  Authenticator sender = make_authenticator(controller);
  sender.sign_fragments(fragments);
  SealedTable sealed{{}, std::vector<std::size_t>(1 + image.zones.size())};
  for (const TableFragment& fragment : fragments) {
    sender.seal(Destination::to_detectors(), fragment, sealed.datagrams.emplace_back());
    sealed.section_sizes[fragment.section] += sealed.datagrams.back().size();
  }
  return sealed;
}

}  // namespace ras
