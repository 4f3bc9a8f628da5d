// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IDisputeGameFactory, IOptimismPortal} from "./OpStack.sol";

/// @title Turns one chain of certified roots into resolved games of the OP Stack's DisputeGameFactory.
/// @notice It accepts exactly one root per epoch, from any caller, and only if that root was computed from the last
/// one. A faulty host can get the roots of two forks certified, but the portal then pays against only one fork.
/// It has no owner and holds no ETH.
abstract contract RootChain {
    /// @dev A voter signs this only if an honest host has computed `root` from the state of `parentRoot`.
    struct Transition {
        uint64 epoch;
        uint64 l2BlockNumber;
        bytes32 parentRoot;
        bytes32 root;
        bytes32 claimId;
        bytes[] signatures;
    }

    bytes32 private constant TRANSITION_TYPE =
        keccak256("Transition(uint64 epoch,uint64 l2BlockNumber,bytes32 parentRoot,bytes32 root,bytes32 claimId)");
    uint32 private constant FIRST_GAME_TYPE = 1 << 30;

    IOptimismPortal public immutable portal;
    IDisputeGameFactory public immutable disputeGameFactory;
    /// @notice Derived from the genesis hash. A deployment that succeeds another at the same portal therefore shares no
    /// games with it, and can create a game for a root that its predecessor also had.
    uint32 public immutable gameType;

    /// @dev These describe the last game that this contract has created, or the genesis, which gets no game. With 192
    /// bits of the root they share a slot, which saves 10,000 gas a root. A collision takes 2^96 hashes.
    bytes24 private _lastRootPrefix;
    uint64 internal _lastEpoch;

    event RootRelayed(uint64 indexed epoch, bytes32 claimId, address game);

    error UnexpectedEpoch(uint64 epoch, uint64 expectedEpoch);
    error UnexpectedParentRoot(uint64 epoch);

    constructor(IOptimismPortal portal_, bytes32 genesisHash, bytes32 genesisRoot) {
        portal = portal_;
        disputeGameFactory = portal_.disputeGameFactory();
        gameType = FIRST_GAME_TYPE + uint32(bytes4(genesisHash)) % FIRST_GAME_TYPE;
        _lastRootPrefix = bytes24(genesisRoot);
    }

    /// @notice Creates a game for the root of each transition. They have consecutive epochs, starting at `nextEpoch`.
    function relayTransitions(Transition[] calldata transitions) external {
        for (uint256 i = 0; i < transitions.length; ++i) {
            Transition calldata next = transitions[i];
            uint64 expectedEpoch = nextEpoch();
            require(next.epoch == expectedEpoch, UnexpectedEpoch(next.epoch, expectedEpoch));
            require(_extendsLastRoot(next), UnexpectedParentRoot(next.epoch));
            bytes32 structHash = keccak256(
                abi.encode(TRANSITION_TYPE, next.epoch, next.l2BlockNumber, next.parentRoot, next.root, next.claimId)
            );
            _requireCertificate(structHash, next.signatures);
            _lastEpoch = next.epoch;
            _lastRootPrefix = bytes24(next.root);
            bytes memory extraData = abi.encodePacked(uint256(next.l2BlockNumber), SafeCast.toUint32(block.timestamp));
            address game = disputeGameFactory.create(gameType, next.root, extraData);
            emit RootRelayed(next.epoch, next.claimId, game);
        }
    }

    /// @notice The only epoch that `relayTransitions` accepts next.
    function nextEpoch() public view virtual returns (uint64) {
        return _lastEpoch + 1;
    }

    function _extendsLastRoot(Transition calldata next) internal view virtual returns (bool) {
        return bytes24(next.parentRoot) == _lastRootPrefix;
    }

    /// @dev Reverts unless a majority of the voters has signed the EIP-712 struct.
    function _requireCertificate(bytes32 structHash, bytes[] calldata signatures) internal view virtual;
}
