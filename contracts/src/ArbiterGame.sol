// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IOptimismPortal} from "./OpStack.sol";
import {RootRelay} from "./RootRelay.sol";

/// @title An OP Stack dispute game whose dispute the arbiter has already decided.
/// @notice Only the root relay can create one, and it is resolved from its creation.
/// @dev The factory clones this contract. A clone appends its immutable arguments to the calldata of every call:
/// creator (20 bytes), root claim (32), L1 head (32), extra data (32, the L2 block number) and a length (2).
contract ArbiterGame {
    enum GameStatus {
        IN_PROGRESS,
        CHALLENGER_WINS,
        DEFENDER_WINS
    }

    uint256 private constant CREATOR_OFFSET = 0;
    uint256 private constant ROOT_CLAIM_OFFSET = 20;
    uint256 private constant L1_HEAD_OFFSET = 52;
    uint256 private constant EXTRA_DATA_OFFSET = 84;
    uint256 private constant ARGUMENTS_LENGTH = 118;

    RootRelay public immutable relay;
    uint32 public immutable gameType;
    /// @notice The portal's AnchorStateRegistry, which accepts only games that name it. Zero if the portal has none.
    address public immutable anchorStateRegistry;
    address private immutable _factory;
    IOptimismPortal private immutable _portal;

    /// @notice Zero unless the factory has created this game for the relay.
    uint64 public createdAt;
    bool public wasRespectedGameTypeWhenCreated;

    event Resolved(GameStatus indexed status);

    error AlreadyInitialized();
    error GameNotInProgress();
    error UnauthorizedCreator();
    error UnexpectedCloneArguments();

    constructor(RootRelay relay_, address anchorStateRegistry_) {
        relay = relay_;
        gameType = relay_.gameType();
        anchorStateRegistry = anchorStateRegistry_;
        _factory = address(relay_.disputeGameFactory());
        _portal = relay_.portal();
    }

    /// @dev Not payable, so a factory that demands a bond for this game type cannot strand it here.
    function initialize() external {
        // The arguments are located from the end. With longer extra data, or a factory that appends `gameArgs`, the
        // caller could otherwise choose the bytes that `gameCreator` reads.
        require(msg.data.length == 4 + ARGUMENTS_LENGTH, UnexpectedCloneArguments());
        require(msg.sender == _factory && gameCreator() == address(relay), UnauthorizedCreator());
        require(createdAt == 0, AlreadyInitialized());
        bool isRespected = _portal.respectedGameType() == gameType;
        createdAt = uint64(block.timestamp);
        wasRespectedGameTypeWhenCreated = isRespected;
        emit Resolved(GameStatus.DEFENDER_WINS);
    }

    function status() external view returns (GameStatus) {
        return createdAt == 0 ? GameStatus.IN_PROGRESS : GameStatus.DEFENDER_WINS;
    }

    function resolvedAt() external view returns (uint64) {
        return createdAt;
    }

    function gameData() external view returns (uint32, bytes32, bytes memory) {
        return (gameType, rootClaim(), extraData());
    }

    /// @notice Reverts, like every game that is already resolved.
    function resolve() external pure returns (GameStatus) {
        revert GameNotInProgress();
    }

    /// @notice The name of `l2BlockNumber` in newer OP Stack releases.
    function l2SequenceNumber() external pure returns (uint256) {
        return l2BlockNumber();
    }

    function l1Head() external pure returns (bytes32) {
        return _readArgument(L1_HEAD_OFFSET);
    }

    function gameCreator() public pure returns (address) {
        return address(bytes20(_readArgument(CREATOR_OFFSET)));
    }

    function rootClaim() public pure returns (bytes32) {
        return _readArgument(ROOT_CLAIM_OFFSET);
    }

    function l2BlockNumber() public pure returns (uint256) {
        return uint256(_readArgument(EXTRA_DATA_OFFSET));
    }

    function extraData() public pure returns (bytes memory) {
        return abi.encode(l2BlockNumber());
    }

    function _readArgument(uint256 offset) private pure returns (bytes32) {
        return bytes32(msg.data[msg.data.length - ARGUMENTS_LENGTH + offset:]);
    }
}
