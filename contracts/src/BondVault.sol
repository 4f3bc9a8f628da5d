// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {SignerSet} from "./SignerSet.sol";

/// @title Holds the ETH behind the arbiter's ledger.
/// @notice Anyone deposits. ETH leaves only through payouts that a majority of the replicas has certified. A payout is
/// first credited and later claimed, so that no recipient can delay the payout of another.
/// @dev Invariant: totalClaimed <= totalCredited <= totalDeposited, and balance >= totalDeposited - totalClaimed.
contract BondVault {
    struct Deposit {
        address account;
        uint96 amount;
        /// @dev Commits to this deposit and to all earlier ones.
        bytes32 chainHash;
    }

    /// @dev The vault only records `kind` and `source`, from which a restore can rebuild the arbiter's ledger.
    struct Payout {
        uint8 kind;
        address source;
        address recipient;
        uint256 amount;
    }

    bytes32 private constant PAYOUTS_TYPE = keccak256(
        "Payouts(uint64 l1ChainId,address vault,uint64 payoutCount,bytes32 payoutHash,"
        "uint64 depositCount,bytes32 depositHash)"
    );

    /// @notice May call `initialize` once, and has no other right.
    address public immutable initializer;
    /// @notice The root relay, whose signers certify payouts. Zero until `initialize`.
    SignerSet public relay;
    /// @notice The number of credited payouts.
    uint64 public payoutCount;
    /// @notice Commits to all credited payouts.
    bytes32 public payoutHash;
    uint256 public totalDeposited;
    uint256 public totalCredited;
    uint256 public totalClaimed;
    /// @notice The amount that each recipient can claim.
    mapping(address recipient => uint256 amount) public credits;
    /// @dev In storage, so that replicas read finalized deposits with one call, and depend on no log index.
    Deposit[] private _deposits;

    event Deposited(uint256 indexed number, address indexed account, uint256 amount);
    event Credited(uint256 indexed number, address indexed recipient, uint8 kind, address source, uint256 amount);
    event Claimed(address indexed recipient, address destination, uint256 amount);

    error AlreadyInitialized();
    error NotInitialized();
    error NotInitializer();
    error NoCredit(address recipient);
    error NoPayouts();
    error PayoutsExceedDeposits();
    error UnexpectedPayout(uint64 number, uint64 expectedNumber);
    error UnknownDeposit(uint256 number, uint256 depositCount);
    error ZeroAddress();
    error ZeroAmount();

    constructor(address initializer_) {
        initializer = initializer_;
    }

    /// @notice Binds the vault to its deployment for good.
    /// @dev The constructor cannot: the vault's address is in the genesis, whose hash determines the relay's address.
    function initialize(SignerSet relay_) external {
        require(msg.sender == initializer, NotInitializer());
        require(address(relay) == address(0), AlreadyInitialized());
        relay = relay_;
    }

    /// @notice Adds the ETH to the arbiter balance of `account`, once this block is finalized.
    /// @param account Only the private key of this address can withdraw the balance, so it must not be a contract.
    function deposit(address account) external payable {
        require(address(relay) != address(0), NotInitialized());
        require(account != address(0), ZeroAddress());
        require(msg.value > 0, ZeroAmount());
        bytes32 chainHash = keccak256(abi.encode(getDepositHash(_deposits.length), account, msg.value));
        _deposits.push(Deposit(account, SafeCast.toUint96(msg.value), chainHash));
        totalDeposited += msg.value;
        emit Deposited(_deposits.length, account, msg.value);
    }

    /// @notice Credits the payouts that follow number `payoutCount`. Anyone may call it.
    /// @dev The certificate covers hash chains from the first entry, so a repeated, omitted or altered payout
    /// invalidates it. So does a deposit that the arbiter has credited and this vault has not received.
    /// @param firstNumber The number of `payouts[0]`. It makes a call that another has overtaken fail cheaply.
    /// @param certifiedDepositCount The number of deposits that the certificate covers.
    function creditPayouts(
        uint64 firstNumber,
        Payout[] calldata payouts,
        uint64 certifiedDepositCount,
        bytes[] calldata signatures
    ) external {
        require(firstNumber == payoutCount + 1, UnexpectedPayout(firstNumber, payoutCount + 1));
        require(payouts.length > 0, NoPayouts());
        for (uint256 i = 0; i < payouts.length; ++i) {
            Payout calldata payout = payouts[i];
            ++payoutCount;
            payoutHash = keccak256(abi.encode(payoutHash, payout));
            totalCredited += payout.amount;
            credits[payout.recipient] += payout.amount;
            emit Credited(payoutCount, payout.recipient, payout.kind, payout.source, payout.amount);
        }
        bytes32 depositHash = getDepositHash(certifiedDepositCount);
        bytes32 structHash = keccak256(
            abi.encode(PAYOUTS_TYPE, block.chainid, this, payoutCount, payoutHash, certifiedDepositCount, depositHash)
        );
        // This static call is the function's only external call. If it fails, all of the above is reverted.
        relay.verifyCertificate(structHash, signatures);
        require(totalCredited <= totalDeposited, PayoutsExceedDeposits());
    }

    /// @notice Sends the whole credit of `recipient` to that address. Anyone may call it.
    function claim(address payable recipient) external {
        _sendCredit(recipient, recipient);
    }

    /// @notice Sends the caller's whole credit to `destination`. It serves a recipient that cannot receive ETH.
    function claimTo(address payable destination) external {
        _sendCredit(msg.sender, destination);
    }

    function depositCount() external view returns (uint256) {
        return _deposits.length;
    }

    /// @return page At most `limit` deposits that follow the first `skipCount`.
    function getDeposits(uint256 skipCount, uint256 limit) external view returns (Deposit[] memory page) {
        page = new Deposit[](Math.min(limit, Math.saturatingSub(_deposits.length, skipCount)));
        for (uint256 i = 0; i < page.length; ++i) {
            page[i] = _deposits[skipCount + i];
        }
    }

    /// @return The hash chain of the first `count` deposits.
    function getDepositHash(uint256 count) public view returns (bytes32) {
        require(count <= _deposits.length, UnknownDeposit(count, _deposits.length));
        return count == 0 ? bytes32(0) : _deposits[count - 1].chainHash;
    }

    /// @dev All state is final before the transfer, so a destination that reenters finds no credit.
    function _sendCredit(address recipient, address payable destination) private {
        uint256 amount = credits[recipient];
        require(amount > 0, NoCredit(recipient));
        require(destination != address(0), ZeroAddress());
        credits[recipient] = 0;
        totalClaimed += amount;
        emit Claimed(recipient, destination, amount);
        Address.sendValue(destination, amount);
    }
}
