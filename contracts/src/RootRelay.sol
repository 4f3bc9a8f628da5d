// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IDisputeGameFactory, IOptimismPortal} from "./OpStack.sol";
import {SignerSet} from "./SignerSet.sol";

/// @title Turns each certified root into a resolved game of the OP Stack's DisputeGameFactory.
/// @notice It accepts exactly one root per epoch, in epoch order, from any caller. It has no owner and holds no ETH.
contract RootRelay is SignerSet {
    struct CertifiedRoot {
        uint64 epoch;
        uint64 l2BlockNumber;
        bytes32 root;
        bytes32 claimId;
        bytes[] signatures;
    }

    bytes32 private constant ROOT_TYPE =
        keccak256("Root(uint64 epoch,uint64 l2BlockNumber,bytes32 root,bytes32 claimId)");
    uint32 private constant FIRST_GAME_TYPE = 1 << 30;

    IOptimismPortal public immutable portal;
    IDisputeGameFactory public immutable disputeGameFactory;
    /// @notice Derived from the genesis hash. A deployment that succeeds another at the same portal therefore shares no
    /// games with it, and can create a game for a root that its predecessor also had.
    uint32 public immutable gameType;

    /// @notice The only epoch that `relayRoots` accepts next. Epoch 0 is the genesis, which gets no game.
    uint64 public nextEpoch = 1;

    event RootRelayed(uint64 indexed epoch, bytes32 claimId, address game);

    error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch);

    constructor(uint64 l2ChainId, bytes32 genesisHash_, uint64 version, address[] memory signers, address portal_)
        SignerSet(l2ChainId, genesisHash_, version, signers)
    {
        portal = IOptimismPortal(portal_);
        disputeGameFactory = portal.disputeGameFactory();
        gameType = FIRST_GAME_TYPE + uint32(bytes4(genesisHash_)) % FIRST_GAME_TYPE;
    }

    /// @notice Creates a game for each root. The roots have consecutive epochs, starting at `nextEpoch`.
    function relayRoots(CertifiedRoot[] calldata roots) external {
        for (uint256 i = 0; i < roots.length; ++i) {
            CertifiedRoot calldata root = roots[i];
            require(root.epoch == nextEpoch, UnexpectedEpoch(root.epoch, nextEpoch));
            bytes32 structHash =
                keccak256(abi.encode(ROOT_TYPE, root.epoch, root.l2BlockNumber, root.root, root.claimId));
            verifyCertificate(structHash, root.signatures);
            ++nextEpoch;
            bytes memory extraData = abi.encodePacked(uint256(root.l2BlockNumber), SafeCast.toUint32(block.timestamp));
            address game = disputeGameFactory.create(gameType, root.root, extraData);
            emit RootRelayed(root.epoch, root.claimId, game);
        }
    }
}
