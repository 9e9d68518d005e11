package meridian.client;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import meridian.v1.LedgerOuterClass.Member;
import meridian.v1.LedgerOuterClass.Members;
import meridian.v1.LedgerOuterClass.RoutesReply;

/**
 * Which node to ask. Any is right, so this is only thrift. Until it has heard of the members, it
 * takes the seeds for a cluster of one group.
 */
final class Cluster {
  private static final int TRIES_IN_REGION = 2;
  private static final int TRIES_BEFORE_SEED = 2;

  private record Hint(Node leader, long term) {}

  private final int region;

  /** Those that are no member's address may be load balancers, and the only way in. */
  private final List<Node> seeds = new ArrayList<>();

  /** They are only ever added. */
  private final List<Node> nodes = new ArrayList<>();

  /** The nodes that are still at the address of a seed. */
  private final Set<Node> given = new HashSet<>();

  private final List<Node> active = new ArrayList<>();
  private final Map<Integer, Hint> leaders = new HashMap<>();
  private Members members = Members.newBuilder().setRegions(1).setShards(1).setGroups(1).build();

  /** By the name in each one's certificate. The threads that make connections read it. */
  private final Map<String, Node> retired = new ConcurrentHashMap<>();

  Cluster(Options options) {
    region = options.region;
    options.addresses.forEach(address -> seeds.add(new Node(address)));
  }

  int nextEpoch() {
    return nodes.isEmpty() ? 0 : members.getEpoch() + 1;
  }

  /**
   * The nodes that are not retired, beginning at one that depends on the number, then the seeds.
   */
  List<Node> reachable(int number) {
    var all = new ArrayList<>(active);
    Collections.rotate(all, number);
    all.addAll(seeds);
    return all;
  }

  /** Whether a certificate's name is of a retired node that was not dialled. */
  boolean isOtherRetired(String name, Node dialled) {
    return retired.getOrDefault(name, dialled) != dialled;
  }

  void learn(RoutesReply routes) {
    follow(routes.getMembers());
    int count =
        Math.min(
            routes.getGroupsCount(), Math.min(routes.getLeadersCount(), routes.getTermsCount()));
    for (int i = 0; i < count; i++) {
      if (Integer.compareUnsigned(routes.getLeaders(i), nodes.size()) < 0) {
        var hint = new Hint(nodes.get(routes.getLeaders(i)), routes.getTerms(i));
        leaders.merge(
            routes.getGroups(i), hint, (old, fresh) -> fresh.term >= old.term ? fresh : old);
      }
    }
  }

  private void follow(Members told) {
    boolean isOurs = nodes.isEmpty() || told.getClusterId().equals(members.getClusterId());
    boolean isSound =
        told.getRegions() > 0
            && told.getGroups() > 0
            && !told.getNodesList().stream().allMatch(Member::getRetired);
    if (!isOurs || !isSound || told.getEpoch() < nextEpoch()) {
      return;
    }
    members = told;
    active.clear();
    leaders.clear();
    for (int i = 0; i < told.getNodesCount(); i++) {
      Member member = told.getNodes(i);
      if (i == nodes.size()) {
        var seed = seeds.stream().filter(it -> it.address.equals(member.getAddress())).findFirst();
        seed.ifPresent(seeds::remove);
        seed.ifPresent(given::add);
        nodes.add(seed.orElseGet(() -> new Node(member.getAddress())));
        nodes.get(i).region = member.getRegion();
      }
      Node node = nodes.get(i);
      if (!node.address.equals(member.getAddress()) && given.remove(node)) {
        seeds.add(new Node(node.address));
      }
      node.address = member.getAddress();
      if (member.getRetired()) {
        retired.put("node-" + i + ".meridian", nodes.get(i));
      } else {
        active.add(nodes.get(i));
      }
    }
  }

  /** The same function as in the nodes. */
  private int groupOf(long wallet) {
    long mixed = (wallet ^ (wallet >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    mixed ^= mixed >>> 31;
    long regions = members.getRegions();
    long home = Long.remainderUnsigned(wallet, regions);
    long inRegion = (members.getShards() - home + regions - 1) / regions;
    return (int) ((home + regions * (((mixed >>> 32) * inRegion) >>> 32)) % members.getGroups());
  }

  /**
   * The leader, a node of its home region, or anyone. A read prefers the caller's region. Nodes
   * that were tried go last, and before them their region once it has failed twice, as it may be
   * cut off.
   */
  Node pick(long wallet, boolean writes, List<Node> tried) {
    int group = groupOf(wallet);
    Node leader = leaders.containsKey(group) ? leaders.get(group).leader : null;
    boolean prefersNearby = region >= 0 && !writes;
    if (leader != null
        && tried.isEmpty()
        && !leader.isShunned()
        && (!prefersNearby || leader.region == region)) {
      return leader;
    }
    // A seed may be the only way in.
    boolean prefersSeed = tried.size() >= TRIES_BEFORE_SEED;
    Comparator<Node> cost =
        comparing(Node::isShunned)
            .thenComparing(node -> Collections.frequency(tried, node))
            .thenComparing(node -> (node.region < 0) != prefersSeed)
            .thenComparing(
                node ->
                    tried.stream().filter(it -> it.region == node.region).count() / TRIES_IN_REGION)
            .thenComparing(node -> prefersNearby && node.region != region)
            .thenComparing(node -> node != leader)
            .thenComparing(node -> node.region != group % members.getRegions());
    return Collections.min(reachable(group), cost);
  }
}
